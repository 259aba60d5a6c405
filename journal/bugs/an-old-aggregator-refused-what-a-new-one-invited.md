# An aggregator of 0.2.0 refused what a new one had invited

**Found by.** The audit's `busy-upgrade` from 0.2.0, with seed 4.

**How it showed.** One sound update got the final refusal `bad_layout`. No receipt was lost.

**Cause.** The first new aggregator invited the phone and asked for column factors. The phone sent them within 20 ms to an old aggregator, which had yet to exit, and 0.2.0 does not know them.

**Fix.** None in the code, since the refusal is the old release's. The upgrade steps now stop aggregators of 0.2.0 or earlier first. The open round could have been kept without factors instead, which we did not try.

**Test.** None of its own. The drill still upgrades with the old ones running, and can fail on it.

**Cost.** It was not recorded.

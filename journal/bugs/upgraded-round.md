# An upgraded thin masked round needs old apps (open)

**Found by.** A model testing the new masks.

**How it shows.** A masked round of 0.5.0 had 27 receipts, under Q. After the upgrade, updated apps were not invited, and `end-round` applied none of the 27, in 2 runs of 2. With bodies of 0.5.0 it filled, and 120 of 120 were applied.

**Cause.** A phone is invited only if it knows the terms' own format, and new apps refuse the old one. An outdated round ends by itself only if it is empty.

**How bad.** Acknowledged updates are not applied, if all apps were updated first. Letting the round close before the upgrade avoids it.

**Fix.** None yet.

**Test.** `tests/known_issues/scripts/upgrades/upgraded_round.py`, an expected failure.

**Cost.** None, since it is open.

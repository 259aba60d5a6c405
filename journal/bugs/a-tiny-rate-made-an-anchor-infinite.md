# A tiny rate made an anchor infinite

**Found by** CI, in the random histories of settings, before any release had it.

**How it showed.** With `learning.rate` set to 5e-324 during a layer's search, the round's results could not be decoded, and the round never closed.

**Cause.** [Anchors had just begun to follow that setting](../unequal-makers.md), by the ratio of the old value to the new. The ratio overflowed, and JSON has no infinity.

**Fix.** The setting counts as at least `SMALLEST_RATE`, which already bounds every rate.

**Test.** `test_no_history_stops_the_rounds[11]`, in `tests/simulation/test_histories.py`, unchanged.

**Cost.** None.

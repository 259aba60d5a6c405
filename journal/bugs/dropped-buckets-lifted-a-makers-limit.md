# Dropped buckets lifted the limit on a maker's share

**Found by.** A model testing the sums of masked rounds.

**How it showed.** With the other makers' buckets dropped, one maker moved a layer by its whole mean, under a limit of a half.

**Cause.** The limit was worked out from the counted weights.

**Fix.** It uses the opened ones.

**Test.** `tests/simulation/test_masked.py::test_dropped_buckets_leave_the_limit_on_a_makers_share_in_force`.

**Cost.** None.

# A revert kept a healthy maker out of masked rounds

**Found by** a model testing [the fix for small makers](a-small-makers-updates-were-never-applied.md), before it was released.

**How it showed.** A maker had rested and come back. A `revert` to a version from its rest shut it out again, and `status` blamed its last rounds. A rest also outlasted a lower `masks.least_phones`.

**Cause.** Rests are in the learning state, which travels with the weights.

**Fix.** A rest names its version and the size of bucket that it was judged by, and counts only while both are the round's.

**Test.** `test_a_rest_ends_when_buckets_get_another_size` and the test after it, in `tests/simulation/test_small_buckets.py`.

**Cost.** After such a change, a maker that is still too small loses two more rounds of updates.

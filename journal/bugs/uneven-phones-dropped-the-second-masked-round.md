# Deltas of uneven lengths lost the second masked round

**Found by.** A model testing the sums of masked rounds.

**How it showed.** Four rounds had the same log-normal lengths, and round 2 dropped 360 of 360 layers.

**Cause.** After a first round, the step took 1.3 times the geometric mean for the root mean square.

**Fix.** [Every phone sends one length](../masks-one-length.md), which follows from the bits and the largest bucket.

**Test.** `tests/masks/test_honest_sums.py::test_no_honest_bucket_is_dropped_or_wraps`.

**Cost.** That of [the new terms](../masks-one-length.md#what-it-costs).

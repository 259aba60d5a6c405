# A fixed clip drowned masked rounds

**Found by.** A model testing the sums of masked rounds.

**How it showed.** With deltas at two millionths of the clip, 480 of 840 layers were dropped, and the rest were 130% to 390% off.

**Cause.** No step was finer than suits 2^-14 of the clip.

**Fix.** [Every phone sends one length](../masks-one-length.md), which follows from the bits and the largest bucket. The norm travels as a figure, in 2^-40 of the clip.

**Test.** `tests/masks/test_honest_sums.py::test_no_honest_bucket_is_dropped_or_wraps`.

**Cost.** That of [the new terms](../masks-one-length.md#what-it-costs).

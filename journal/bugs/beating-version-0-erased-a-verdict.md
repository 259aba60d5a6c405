# Beating version 0 erased a verdict of harm

**Found by.** A model testing comparisons and releases.

**How it showed.** A copy of `de:32` found its version 0 worse than its version 5, and `release 32` asked. The same pair, compared the other way round, confirmed the harm, and `release` then shipped unasked. So it did after eight versions of the copy had each beaten version 0.

**Cause.** Other models pass over a result that merely beats version 0. Yet such a result took the place of one that they heed, both as a maker's last word on the pair and among the eight that are kept.

**Fix.** It no longer replaces a harm that it confirms, and it is the first to go when the list is full. One that finds no harm still clears the pair.

**Test.** `test_beating_version_0_pushes_out_no_result_that_other_models_heed` in `tests/operator/test_verdicts.py`. Both cases were also run on real servers, before and after.

**Cost.** A pair can take two of the eight places. Not timed.

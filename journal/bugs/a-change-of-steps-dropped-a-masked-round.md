# A change of `recipe.steps` dropped a masked round

**Found by.** A model testing the sums of masked rounds.

**How it showed.** From 4 steps to 12, all 180 layers were dropped as too long. From 32 to 2, all 144 were dropped as too faint.

**Cause.** The step of the codes foresaw only a change of `recipe.rate`.

**Fix.** [Every phone sends one length](../masks-one-length.md), which follows from the bits and the largest bucket. Nothing is dropped for being faint.

**Test.** `tests/masks/test_honest_sums.py::test_no_honest_bucket_is_dropped_or_wraps`.

**Cost.** That of [the new terms](../masks-one-length.md#what-it-costs).

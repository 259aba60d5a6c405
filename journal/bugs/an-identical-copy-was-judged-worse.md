# An unchanged copy of a model was judged worse

**Found by.** A model testing shipping.

**How it showed.** One round after `init --from`, `compare` found the copy worse than its source: 87e-6 above the least loss, against 66e-6.

**Cause.** One count of steps served the optimiser and the average. A copy set it to 0, so it shipped raw weights for 50 steps.

**Fix.** The average has a count of its own, the layer's `age`, which a copy keeps. Both now ship 66e-6.

**Other ways.** Keeping `steps` itself would have left Adam's empty variance uncorrected, with steps several times too long. It was not run.

**Cost.** One more number a layer in manifests where it differs from `steps`. An auditor must read it.

**Test.** `test_the_average_goes_on_after_a_revert_and_in_a_copy`, in `tests/simulation/test_average.py`.

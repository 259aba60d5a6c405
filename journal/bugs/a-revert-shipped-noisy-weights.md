# Versions after a revert shipped noisy weights

**Found by.** A model testing learning, with a small network on real servers.

**How it showed.** After a revert at version 160, the next 20 versions shipped up to 0.07 more loss, as version 90 had.

**Cause.** A revert, an adoption and a rescue without the optimiser's state set the steps to 0. That ended the average, while the rate stayed at a floor that only an average can bear.

**Fix.** The average has a count of its own, the layer's `age`, which all three keep.

**Cost.** One more number a layer in manifests where it differs from `steps`. An auditor must read it.

**Test.** `test_the_average_goes_on_after_a_revert_and_in_a_copy`, in `tests/simulation/test_average.py`.

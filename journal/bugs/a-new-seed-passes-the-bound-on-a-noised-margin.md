# A new seed passes a test's bound on a noised margin

**Found by.** A model running the simulations on new seeds.

**How it shows.** With `LAYERFOLD_SEED=1799487866 PYTHONHASHSEED=1799487866`, `tests/simulation/test_noised.py::test_scores_and_comparisons_have_their_makers_noise` gets a margin of 1.0007, and wants under 1. The mean, 4.39 for a true 4, is within it.

**Cause.** The test's. The margin has noise of its own, and is over 1 in 2.5% of draws.

**Fix.** [The test judges the true sums and their noise apart](../strict-checkers.md#a-seed-that-failed-a-test-of-noised-scores).

**Cost.** None, since only the test changed.

# A new seed passes a test's bound on a noised margin

**Found by.** A model running the simulations on new seeds.

**How it shows.** With `LAYERFOLD_SEED=1799487866 PYTHONHASHSEED=1799487866`, `tests/simulation/test_noised.py::test_scores_and_comparisons_have_their_makers_noise` gets a margin of 1.0007, and wants under 1. The mean, 4.39 for a true 4, is within it.

**Cause.** Not traced. The margin has noise of its own, so the test's bound may be the fault.

**Fix.** None yet. The bound is unchanged, and the usual seeds pass.

# A tiny rate bared the loudest masked phone

**Found by.** A model testing the sums of masked rounds.

**How it showed.** At a `recipe.rate` of 1.5e-19, a sum of 60 phones had a cosine of 0.83 with one, and 0.001 with the others.

**Cause.** Values under 2^-60 count as zeros, and those phones still counted as cover.

**Fix.** Phones leave out a layer of zeros. They and `settings` refuse a rate under 1e-8.

**Test.** `tests/masks/test_binding.py`, and the tests of refused terms in `tests/masks/test_rules.py` and `tests/phone/test_masks.py`.

**Cost.** The phone library reads each delta once more.

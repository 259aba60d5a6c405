# A second adoption lost the verdict

**Found by.** A model testing shipping.

**How it showed.** Weights that phones had found worse were adopted twice, and the second copy was released unasked.

**Cause.** The verdict went to the first adopter. Each adoption has new file names, so nothing joined them.

**Fix.** Weights are known by the hashes of their files (`weights.identity`), and a comparison stores its guest's.

**Cost.** `release` and `promote` read the manifest of each compared version once. A guest that 0.5.0 compared is still known only through an adoption of that very number.

**Test.** `test_a_guests_verdict_outlasts_a_new_number_its_rival_and_a_first_adoption`, in `tests/operator/test_verdicts.py`.

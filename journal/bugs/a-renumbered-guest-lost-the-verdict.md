# A guest under its next number lost the verdict

**Found by.** A model testing shipping.

**How it showed.** After an empty round in the experiment, `adopt exp:latest` and `release` shipped weights that phones had found worse.

**Cause.** The guest was matched by its model and number.

**Fix.** Weights are known by the hashes of their files (`weights.identity`), and a comparison stores its guest's.

**Cost.** `release` and `promote` read the manifest of each compared version once. A guest that 0.5.0 compared is still known only through an adoption of that very number.

**Test.** `test_a_guests_verdict_outlasts_a_new_number_its_rival_and_a_first_adoption`, in `tests/operator/test_verdicts.py`.

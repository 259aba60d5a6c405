# Retention deleted a guest's verdict

**Found by.** A model testing shipping.

**How it showed.** Once retention had let the guest's rival go, the guest was adopted and released unasked.

**Cause.** A result was kept only while one of the model's own sides could ship.

**Fix.** Results on another model's weights are always kept, since those can be adopted at any time.

**Cost.** Two entries, with their manifests and scores, stay for each such comparison.

**Test.** `test_a_guests_verdict_outlasts_a_new_number_its_rival_and_a_first_adoption`, in `tests/operator/test_verdicts.py`.

# A short bucket on a closed layer was not waited for

**Found by** the simulated storm of masked rounds, with seed 4 and `PYTHONHASHSEED=6`, once another fix had shifted its random numbers.

**How it showed.** A round closed at its goal with two of a maker's phones on a layer, and dropped them as `too_small`. It should have waited up to `quorum_wait_s` for a third.

**Cause.** No bucket is waited for on a layer that is closed to every maker, since that layer is not expected to reach Q. These phones had ignored the prices, and it had.

**Fix.** Only a closed layer that is below Q is given up.

**Test.** `test_a_short_bucket_is_waited_for_on_a_closed_layer_that_has_its_quorum_all_the_same` in `tests/simulation/test_masked.py`.

**Cost.** Such a round may close up to `quorum_wait_s` later.

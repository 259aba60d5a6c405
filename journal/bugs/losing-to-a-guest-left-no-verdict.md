# A version that lost to another model's was released unasked

**Found by.** A model testing shipping.

**How it showed.** `compare 4 --against base:0` said worse, and `release 4` did not ask.

**Cause.** A comparison whose guest nobody had adopted was dropped from the answer, with its own side.

**Fix.** It stays, under the guest's name.

**Cost.** None.

**Test.** `test_a_version_that_lost_to_another_models_is_not_released_unasked`, in `tests/operator/test_verdicts.py`.

# One model's rest held back the others

**Found by.** A model testing the phones.

**How it showed.** After a private turn, a call that also offered `de` was `not_now` for 17 hours.

**Cause.** The phone kept one time for all models, though the server had answered for those offered.

**Fix.** The library keeps a time for each model, and checks in when any is due. One that gave way waits at most 15 minutes. In Python, `invitation` waits at most that long for a model that the last check-in left out.

**Test.** `tests/phone/test_models.py::test_one_models_wait_does_not_hold_for_another`.

**Cost.** One more check-in for each model that an app adds.

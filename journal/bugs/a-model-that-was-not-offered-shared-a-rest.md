# A model that was not offered shared another's rest

**Found by** a model testing the clients.

**How it showed.** A low battery kept `de` out of one check-in, whose answer was a private model's rest. With a full battery, `de` then waited ten hours.

**Cause.** The library noted the wait for every model that it had considered, and not for those that it had offered.

**Fix.** Only offered models get the wait. Any other keeps its own, or gets at most 15 minutes. A model that is due but too costly causes no check-in for one that rests.

**Test.** `test_a_model_that_was_too_costly_to_offer_shares_no_rest` in `tests/phone/test_never_stuck.py`.

**Cost.** While one model is too costly, the app is told to call every 15 minutes. Such a call makes no request.

# The library said that nothing was sent of a counted update

**Found by.** A model testing the phone library.

**How it showed.** The app was killed before its receipt, and started again with `maxEpsilon`. The turn ended as `NOT_PRIVATE`, which says that nothing was sent. New masks took the same path.

**Cause.** The app's requirements were checked before the saved update was looked up.

**Fix.** An update that may no longer be sent is still looked up, and its receipt is the result.

**Test.** `tests/phone/test_interruptions.py::test_an_app_that_became_stricter_still_hears_that_it_was_counted`.

**Cost.** None.

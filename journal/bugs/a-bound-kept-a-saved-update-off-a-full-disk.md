# An app's bound kept a saved update off a full disk

**Found by.** A model testing the phones on small disks.

**How it showed.** With `max_epsilon`, a whole saved update gave `DISK` in every call.

**Cause.** The upload wrote the account again, though the turn was already in it.

**Fix.** An account that has not changed is not written.

**Test.** `tests/phone/test_saved_state.py::test_a_saved_private_update_needs_no_room_to_be_counted_again`.

**Cost.** None.

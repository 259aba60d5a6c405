# A killed turn kept asking with a revoked ticket

**Found by.** A model testing the phone library.

**How it showed.** The app was killed in its download, and the cluster's keys were replaced. Every later call gave `UNAVAILABLE` until the round ended, and a round that needed the phone did not end.

**Cause.** A turn that goes on first asks whether its round is open. `key_revoked` is a "try again", and only an upload knew to check in after it.

**Fix.** Nothing has been sent by then, so the library drops the invitation and checks in at once. A new ticket alone would have kept a kit that the revoked key had signed.

**Test.** `tests/phone/test_interruptions.py::test_a_killed_turn_is_invited_again_if_its_ticket_was_revoked`.

**Cost.** None.

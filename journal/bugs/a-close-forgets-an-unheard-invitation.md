# A close did not wait for a phone whose invitation nobody had heard of

**Found by.** a model checking a record of clients' requests under faults. It then showed it on real servers, four times of four.

**How it showed.** An aggregator invited a phone, took its whole body, and was cut off before its next beat. The round closed without waiting, and the phone was told `stale`. No receipt was lost.

**Cause.** A close waits for a lost aggregator's phones only while more were invited than are counted, and it knows of invitations only from beats.

**Fix.** It came later, and has [its own entry](close-forgot-an-invitation-that-nobody-heard-of.md).

**Test.** `test_a_close_waits_for_a_phone_that_a_dead_aggregator_had_just_invited` in `tests/simulation/test_arrived.py`.

**Cost.** It was not recorded.

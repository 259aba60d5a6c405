# A body that found no seat was told that it was stale

**Found by.** The audit's `arrived`, in its `large` variant.

**How it showed.** Two bodies were whole on a server 1.2 s before closing began, and heard `stale` 15 ms after the seal. Others of their makers had just heard `maker_full`.

**Cause.** As far as the record shows, they were the last in the queue for seats. Refusing them let the round be sealed, and the look-up that follows such a refusal then found it so. They could not have been counted, but the answer said that they had come late.

**Fix.** `maker_full` stands unless the look-up finds a receipt or another reason than lateness. The phone hears `stale` when it asks again.

**Test.** `tests/simulation/test_arrived.py`: `test_a_body_that_found_no_seat_is_not_told_that_it_came_late`, after the seal.

**Cost.** One more request from such a phone.

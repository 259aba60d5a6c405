# A pause or a restart began the wait for a quorum again

**Found by.** A model checking a record of requests against the promises.

**How it showed.** With `quorum_wait_s=30` and a pause of 2 s, the round waited 53 s.

**Cause.** The wait was timed by a stopwatch in the closer's memory, which a pause reset on purpose and a new incarnation did not have.

**Fix.** It goes by the round's clock. The leader stores the age at which the round became due, with that clock.

**Test.** `tests/simulation/test_rulings.py`: `test_the_wait_for_a_quorum_does_not_start_again`.

**Cost.** One more field in the ledger's clock.

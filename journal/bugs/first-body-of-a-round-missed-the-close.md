# A close did not wait for an aggregator that died as the round opened

**Found by.** A model tightening the audit's `arrived`, in simulation.

**How it showed.** An aggregator took a whole body and died before its first beat of that round. The phone sent again 7 s later, and heard `stale`.

**Cause.** [The wait for a dead server's phones](body-between-beats-missed-the-close.md) held only the round that its last beat named.

**Fix.** It holds the round in which the server is seen to go. A beat of an earlier round counts as one that has not finished.

**Test.** `tests/simulation/test_arrived.py`: `test_an_aggregator_that_died_before_its_first_beat_of_a_round_is_waited_for`, and the next.

**Cost.** A server that dies late in one close can keep the next round from its seal for the first 2 × `flush_s` after its fence.

**Tries and wrong guesses.** At first every death counted. A model trying to break that had an aggregator die just after each start, and a full round stayed unpublished for the 90 s that the loop lasted. A life that had one beat out could do the same before.
Now only a process that the round had before it began to close is waited for, and that case takes 14 s, as one death does. The test is `test_an_aggregator_that_dies_at_each_start_does_not_hold_a_close`.

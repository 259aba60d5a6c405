# A close did not wait for an aggregator that died as the round opened

**Found by.** A model tightening the audit's `arrived`, in simulation.

**How it showed.** An aggregator took a whole body and died before its first beat of that round. The phone sent again 7 s later, and heard `stale`.

**Cause.** [The wait for a dead server's phones](body-between-beats-missed-the-close.md) held only the round that its last beat named.

**Fix.** It holds the round in which the server is seen to go. A beat of an earlier round counts as one that has not finished.

**Test.** The last two of `tests/simulation/test_arrived.py`.

**Cost.** A server that dies late in one close can keep the next round from its seal for the first 2 × `flush_s` after its fence.

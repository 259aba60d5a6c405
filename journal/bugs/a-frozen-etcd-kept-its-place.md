# A frozen etcd under a sound node kept its vote and its place

**Found by.** A model testing the storage nodes of 0.7.0, on real processes.

**How it showed.** C's etcd was stopped by a signal. A was restarted 70 s later, and waited "for B, C to make a ledger majority" without end.

**Cause.** C's node went on reporting a member that runs, so it was neither suspended nor passed over. Nothing restarted a member that froze after it had begun to vote.

**Fix.** A node that is not well looks at its own etcd every 10 s. If that takes a connection and says nothing three times running, the node ends it, and [restarts it in place](../restart-in-place.md) if its log is whole on the disk.

**The try that failed.** The first fix took the usual rule for starting after the stop. Reading a storm's history showed what that does beside a dead node: a freeze that would have passed became a wait for an operator.

**Test.** `tests/starts/test_histories.py`: `frozen_etcd_under_a_sound_node` and `frozen_etcd_beside_a_dead_node`, in [the simulation](../simulating-starts.md).

**Cost.** None while the node is well. Two tests that need an etcd to stay frozen now switch this off.

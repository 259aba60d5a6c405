# A frozen etcd under a sound node kept its vote and its place

**Found by.** A model testing the storage nodes of 0.7.0, on real processes.

**How it showed.** C's etcd was stopped by a signal. A was restarted 70 s later, and waited "for B, C to make a ledger majority" without end.

**Cause.** C's node went on reporting a member that runs, so it was neither suspended nor passed over. Nothing restarted a member that froze after it had begun to vote.

**Fix.** A node that is busy or not well looks at its own etcd every 10 s. If that takes a connection and says nothing three times running, the node ends it, and [restarts it in place](../restart-in-place.md) if its log is whole on the disk.

**The try that failed.** The first fix took the usual rule for starting after the stop. Reading a storm's history showed what that does beside a dead node: a freeze that would have passed became a wait for an operator. The second still did so [after a long stall](a-long-stall-of-etcd-needed-an-operator.md), and [ended sound members](a-failed-handshake-counted-as-a-frozen-etcd.md).

**Test.** `tests/starts/test_histories.py`: `frozen_etcd_under_a_sound_node` and `frozen_etcd_beside_a_dead_node`, in [the simulation](../simulating-starts.md).

**Cost.** One call every 10 s, unless the node is well and idle. Two tests that need an etcd to stay frozen now switch this off.

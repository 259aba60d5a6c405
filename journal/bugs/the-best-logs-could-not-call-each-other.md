# The two best logs took both places, and could not call each other

**Found by.** A model that checked the manual's stated limits on real processes.

**How it showed.** After a power cut, etcd's peer port was closed between the two nodes with the best logs. Both started, neither had a quorum, and the third waited for them without end.

**Cause.** [The rule for a cut link](../one-cut-link.md) learned of cuts only from the nodes' own calls.

**Fix.** A member with no quorum, which cannot connect to another that runs, stops if every voter answers and one of them waits. Its report names that node as cut off until it next serves, and the existing rule gives the place to the third node.

**Not chosen.** Taking any unanswered call for a cut. A member that is slow to read a large database answers none, and from five nodes up each stop of another would have restarted it.

**Test.** `tests/starts/test_histories.py`: `best_logs_cut_on_the_peer_port`, in [the simulation](../simulating-starts.md).

**Cost.** A node that is not well asks the others how they are once more every 10 s.

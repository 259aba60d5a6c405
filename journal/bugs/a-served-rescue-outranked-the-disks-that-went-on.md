# A rescued node that returned made the disks that had gone on without it give up their ledger

**Found by.** a model trying to break the fixes to the rescue from one voter.

**How it showed.** A rescue had got as far as serving. Its node was cut off, the two real disks were put back, and rounds went on from those. When the node returned, both gave up their logs with no command, and the cluster stopped.

**Cause.** One log with a later rescue was enough to give up any number of others.

**Fix.** No log is given up while most logs, counting the silent nodes', may be of its own history. The nodes say that they were parted by a rescue, and the operator empties one side.

**Test.** `test_disks_that_went_on_without_a_rescued_node_keep_their_ledger_when_it_returns` in `tests/storage/test_rescuing.py`.

**Cost.** If the returning member runs, it tells the others that they were removed, so rounds stop until it is emptied.

**Tries that failed.** Giving the old history a mark of its own at that start was not taken: the nodes that start by the second way would first have to agree on it.

**That cost was a bug too,** which a model testing recovery showed: no phone was counted 55 s after the node's return. Each node now says whether its process has served the history that it follows.
If most have, the other history can have had no majority since. Its node stops its member, keeps its log as `etcd.lost-ID`, and joins anew. A mark on the disk would not do, since old disks that are put back would bring it along.
So the operator still chooses if most nodes have been restarted in between. Rounds pause until the returning node looks at another, which it does every 10 s.
`test_a_rescued_node_that_returns_joins_the_majority_that_went_on` has a frozen node and a restarted one.

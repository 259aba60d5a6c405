# A declared node that was only cut off could bring its old log back, and a frozen one hung the rescue

**Found by** a model trying to break the new rescue, which showed the frozen half. The other half was read from its find of [a node that returns](declared-node-returns-with-its-log.md).

**How it showed.** With one declared host frozen, `declare-lost` failed after two minutes, and the empty node said only that it was catching up. A declared member whose etcd never stopped was still a member of the rescued ledger when its link came back.

**Cause.** An empty etcd asks every member for its version, with no time limit. And the check of a log's history runs when a member starts, which one that was cut off never does.

**Fix.** Before the rescued ledger's first write, a member drops from etcd the voter that took no part. etcd then tells it that it was removed, it exits, and it joins again as a learner. Dropping two of five would let a write rest on two disks, so the rescue waits while two declared nodes are silent. A frozen host is named, and nothing is announced: if it wakes, its log is used and nothing is lost.

**Test.** `tests/storage/test_rescuing.py`. Its first case starts the old member's etcd by hand, which is what a healed link amounts to. No empty etcd can start beside a frozen member, so that half is only named, and stays an expected failure in `tests/known_issues/test_rescues.py`.

**Cost.** With five or more voters, a rescue needs all but one of the declared nodes started. Until a dropped node is back, a node that must join as a learner waits for it, or for its retirement. If the link heals between the empty member's start and the drop, some of the old history's entries can get in. The rescue believes its ledger no more for that.

**Tries and wrong guesses.** The first form began a needless rescue when the frozen host woke during the very call that looked at it, since the survey was from before. A member that answers that call now stops the attempt. A host that refused calls at first counted as stopped, and one behind a firewall came back with its log. Four designs were thought through and not built. Putting an unstarted voter in each dropped one's place covers any number, but it has no name by which a retirement could find it, and two members that doubt each other could leave no quorum for good. `--force-new-cluster` closes the window, but drops entries that the survivor does not know to be committed, and starts from one voter, which the start-up rule does not allow for. A member that stops itself when it has no leader would turn every long partition into a restart. Refusing every silent host would rule out the likeliest rescue, a site gone and one more disk.

**Since.** [The rescue now begins with one voter](../rescue-from-one-voter.md). The announcement and the drop went, with their unit tests, and `tests/storage/test_rescuing.py` plays these cases on real nodes.

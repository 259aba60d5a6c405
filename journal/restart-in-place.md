# Restarting etcd under a node that runs on

## The problem

etcd reads its certificate authority only when it starts. Every start took [the start-up rule](start-up-rule.md), so a new authority [stopped the ledger beside one dead node](bugs/a-new-authority-beside-a-dead-node-stopped-rounds.md).
The rule exists because a node cannot tell that its disk is old. Here it can: the node and its kernel have run on.

## The choice

Before it stops etcd, the node reads from `/proc` which file of the log etcd has open, and how far it has written. Afterwards it reads that file past the page cache.
If it is the same inode, is whole up to that offset, and holds all that the database has applied, etcd starts again at once. Otherwise the rule applies.
Meanwhile the node goes on reporting that its member runs, in the same life, so it keeps its place in every other node's count. To them it is a pause, and to Raft a restart that forgets nothing.

Unlike [a farewell](farewell.md), the proof is in no file and no other node's memory. It is used once, in the step that made it, so no copy can use it again.

| Option | Verdict |
|---|---|
| Restart in turn, each by the barrier | Members under two authorities cannot talk. It needs certificates signed by both, trusts a leaked authority for longer, and still stops three nodes. |
| Ask etcd how far it has committed | The node's client may have the new authority already. |
| Compare the log before and after the stop | Files that were put back earlier, under the running etcd, would pass. |

## The checks

`model_members.py` now has `pauses`: a member may restart in place, and a node may freeze and be declared lost. That was missing when the farewell passed.

| Rule | Nodes | Entries | States | Result |
|---|---|---|---|---|
| [One of four](one-of-four.md) | 4 | 3 | | Loses a write |
| A farewell | 3 | 1 | 55,385 | Loses a write, by the very steps that were found on real nodes |
| In place, with no look at the disk | 3 | 1 | 664 | Loses a write |
| Ours, before this work | 3 | 1 | 4,700 | [Loses a removal](bugs/a-removed-member-voted-for-an-old-disk.md), with no restart in place |
| Ours | 3 | 4 | 101,918 | Safe |
| Ours, while a fourth is added | 4 | 2 | 162,038 | Safe |

With Raft's elections, in `model.py`, three nodes with two terms, two restarts and one restart in place are safe in 39,926 states.
Both models take the restart as one step that keeps the disk. That the node's look at the disk is right is tested on real nodes, with a log put back in place and as a new file.

# A fourth voter, for a power cut from which a site never returns

The rule is `storage/node/etcd/overlap.py`.

## The problem

[Suspending a vote](suspended-votes.md) needs the others to run for half a minute after a node falls silent. If the power fails everywhere and one of three sites stays dark, nobody has recorded that, and [the wait is necessary](necessary-waits.md). Only `start_without_silent_s` ends it unattended, and that can lose receipts.

Among four voters the wait is not necessary. A write is on three, and an election needs three, so they share two voters. One old disk cannot hide the write. The four can be small ledger nodes, beside storage on three sites.

[Three earlier rules for four](one-of-four.md) each lost a write around a change of members.

## The rule

After 5 s without one node, a node starts with no bare majority if all of these hold:

1. Its log counts four voters.
2. Three of the four report logs with the same voters and the same number of removals as its own.
3. Each of those knows that its last change of voters is committed.
4. It first jumps to a term beyond every election that the best log which it heard could have seen.

The proposal had the first three, in terms of whole logs. Its model had no terms, and ours showed the need for the fourth. The 5 s are only so that an ordinary start keeps to the two ways that have been tested longest.

## What the model says

`python -m journal.experiments.rivals_of_suspension` added the proposal to the model of suspended votes, so that both rules act together. Its weakened rows now also have the built rule beside them.

| Rule | Bounds | States | Result |
|---|---|---|---|
| All four conditions | One election, stop and lost disk | 3,472 | Safe. It starts after a power cut without any one node. |
| All four | 200 random orders of 80 steps, with any vote suspended | 16,000 steps | The same |
| All four | Two candidates in one term, and two disks lost in turn | 1,215 | Safe |
| Without the jump | The same | 1,384 | Two leaders in one term. B and C stand. A votes for B, is put back, and gives C its third vote. D then forgets too, and gives B its third. Only one disk is lost at a time. |
| Also among three voters | One of each | 4,589 | A write is lost to one old disk. |
| Without condition 2 | A write just after a promotion | 384 | A disk from before the promotion counts three voters, and wins beside one that lags. |
| Without condition 3 | The same | 416 | The same, with a disk that has the promotion and does not know it to be committed |

The last two cases are safe with all four conditions. The built rule is in `tests/storage/model_suspending.py`, and two tests take away its jump and its agreement. It also requires progress without any one of four.

| Case | Bounds, or seeds | States, or steps |
|---|---|---|
| From full health | One election, write, stop and lost disk | 66,447 |
| Any vote may be suspended, with cut links | 300 seeds | 24,000 |
| An emptied voter must join anew | 200 seeds | 16,000 |
| A fifth node is added | 200 seeds | 16,000 |

All passed. **A run with two elections, stops and lost disks had not ended after six minutes.** It was meant for the jump's weak point: there is no barrier, so a node that forgets twice makes the same jump twice. That case rests on an argument. Two leaders in one term need two voters that each voted twice, and so two lost disks in turn. The first is ready only after a commit, which is on three logs. The second hears two others, one of which has that commit, so its jump is later.

Reading found two holes that the model cannot, since its nodes always know the newest list:

- While the ledger moves, two of four voters may be lost. The rule is off then.
- Once four nodes have grown to five, two may be lost. Two old disks and one node that never heard of the fifth would agree on four voters. So `nodes add` now ends only once all five know, and a node first hears every later node in its settings.

**The price:** beside a silent node, four no longer outlast two old disks, which is one more than was promised.

## Could `start_without_silent_s` then go?

**Not unless every cluster must have a fourth site.** The rule does nothing for three voters, five or seven, where two majorities share one voter. Six share two, and two disks may be lost. So for every size but four, the setting stays the only unattended way through a power cut from which a node never returns. A fourth voter on one of the three sites does not help either, since that site's loss leaves two of four.

Suspension does take away the setting's common use, a restart beside a node that died long ago. So it stays, off by default, for three sites whose operator prefers the risk to the wait.

## One small voter beside three storage nodes

That was the proposal, and it was not built. `StorageMap.ledger_nodes` can list storage nodes beside a ledger node, but every command takes such a list for a move that was left half done. The promise would also change, from a minority of each kind of node to one disk of all four. Four ledger nodes give the same start under today's promise, for three more small machines.

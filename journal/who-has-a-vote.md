# Who has a vote when the ledger starts

## The problem

Without a quorum, [the start-up rule](start-up-rule.md) starts a bare majority of the voters, and asks for a rescue if too few of them have a log. Both need to know who the voters are.
It took the list of nodes, less those that said they were learners. That word comes from `node.json`, which is as old as its disk, and [an old one hid a lost majority](bugs/a-learners-copy-hid-a-lost-majority.md).

The last change to this rule [published a version twice](bugs/one-of-four-published-a-version-twice.md), because the model had one list of members for all nodes. So the model came first.

## The model

`tests/storage/model_members.py` makes an election or a commit one step, and spends the states on what `model.py` lacks. Each member counts majorities by its own log, and applies a change only once it knows it to be committed.
A node joins anew in separate steps, is promoted, and hears of that later. It may stop between any two. One disk may be copied at any moment and put back, disks are emptied, nodes die, and the operator may declare those lost.
It calls the product's `startup.decide`. It leaves out entries that are never committed, time limits, and the rescue itself.

| Rule | Nodes | Shortest way to elect a member without a committed entry |
|---|---|---|
| [One of four](one-of-four.md) | 4 | D joins anew, and has its vote again. A copy from before that is put back, and starts beside two that ran on. |
| Any learner's word is believed | 3 | The reported bug. |
| Every listed node is a voter | 4 | D is listed and not yet in etcd. A write is on A and B, and A forgets it. The rule starts three, and etcd needs two: A and C. |
| A learner may run on | 3 | C is promoted and has not heard. A write is on A and B, and A forgets it. The rule starts A as the second of two, and A and C elect. |

**The last two were bugs of the released rule, each within the losses allowed.** Neither has been shown on real nodes, where it also takes a lost race or a cut link.
The model broke our first draft too: a learner that began to join again forgot that it had no vote, and one more lost disk then needed a rescue.

| Nodes | Change | Entries | Disks lost | States | Today's rule |
|---|---|---|---|---|---|
| 3 | One joins anew | 4 | 2 | 236,766 | safe |
| 4 | One is added | 3 | 1 | 351,047 | safe, before the changes below |
| 4 | One joins anew | 3 | 1 | 238,533 | safe, in an earlier draft of the model |
| 3 | Two are added to one | 4 | 1 | 67,019 | safe |
| 5 | Two are added to three | 4 | 1 | 6,679,528 | safe, on the rule before [one more stop](bugs/a-removed-member-voted-for-an-old-disk.md) was added. See below. |

The tests run smaller bounds, a third node being added, and one growing to three.

## The options

| Option | Verdict |
|---|---|
| Never believe a learner | [An allowed loss is a rescue again](bugs/a-restart-made-an-allowed-loss-a-rescue.md), which drops the open round. |
| Disbelieve it if *any* log gives it a vote | A node joins anew just when another is silent, and that one's log still has its old vote. The same rescue. |
| A mark in the ledger once a learner has served | No parser, but a full ledger takes no mark, earlier copies have none, and it says nothing of a node that etcd lacks. |
| etcd's own list of members | Only a member that runs gives it, and only what it has applied. |
| **Read the voters from each member's snapshot and log, and believe the best log** | Chosen. |

A waiting node reports that *roll* with its position. A member that runs is asked for it, since what it started with is old. It is asked only among an even number, or when some node is silent, empty or a learner.

A node that the best log gives a vote, and that says it has none, is an old disk or has yet to hear. To tell those apart it notes on its disk that it is about to ask. If it never asked, it counts as empty.
For the same reason a node that joins anew now keeps its log until etcd has removed its vote.

## Two changes in a row

A model that had not written this one read the two steps that were narrowed after it failed.

| Narrowing | Verdict |
|---|---|
| A member catches up only if a barrier could commit, and a removed one hears of that from any leader | As strict about losses: a leader applies nothing without such a quorum, and the check of elections still runs in every state. About waits it assumes that a removed member's calls reach the leader. |
| The first way keeps no log from before the list last changed | **Not as strict.** It took the list to change after each promotion, but two `nodes add` could list both newcomers first. And the five-node run still failed with it, after 1,285,850 states: [a real gap](bugs/a-forgotten-promotion-made-an-old-majority.md). The model now calls the product's own test. |

Once [the first node's copy](bugs/a-copy-of-the-only-voter-led-alone.md) no longer led alone, growing to three showed more. Each needs two nodes that both say that they have no vote, or a member that counts by an old list.

| Failure | Rule now |
|---|---|
| Of two such nodes the wrong one was taken for the learner, and a write was lost | One whose own log gives it a vote is the voter. |
| A removed node started "in case it has a vote", and made a majority with an old copy | Only if the best log counts it, among an even number. |
| Members held every place, and counted by different lists | The best log may always start then. |

| Tried | How the model broke it |
|---|---|
| A node that its own log gives a vote is always a voter | It may be giving that vote up. Two lost disks then went back with no rescue. |
| A further note on the disk, to tell those apart | An old copy lacks it, and the nodes waited for each other. |
| A node that passed the barrier to join is never counted | Four nodes waited, while its removal was not applied everywhere. |

With a fifth entry, growing to three loses nothing in 253,518 states, but has one wait: a node passes the barrier through a member that has yet to note its vote. By reading, `_possible_guides` never allows that. The model was left as it is.

## What remains

A copy that was taken after its node had asked for a vote is like any voter's old copy: nothing shows that it is old. Within the losses allowed that is harmless. Beyond them the ledger can go back unmarked.

## On real nodes

Thirty seeds of a storm ran on three to five nodes with TLS, for about two minutes each: 194 kills, freezes, cut links and hung, old and empty disks, and 62 changes of nodes. Eighteen ran before the changes above.
None of 3,356 receipts was lost, and no version went back. Four seeds waited for `declare-lost` beside a dead node. In two, a second of four had crashed. In two, a second of three had been cut off and killed.

## The cost

One more reading of the log's last file before each start. Not measured. Nothing on the path of an upload.

# A rescue is a fact in the ledger

## The problem

After most ledger disks are lost, the ledger starts from an old one. Release 0.3.0 noted that in a series of steps in the operator's process, and left the open round's fate to `resume`.
Eleven bugs came from the gaps between those steps, or from believing the old disk in the meantime.

## The design

| Step | Who | What holds afterwards |
|---|---|---|
| Mark | The node with the best log, [before any other joins it](rescue-from-one-voter.md) | The ledger has the rescue's id, and no aggregator is a member. Those that ran before exit. Storage nodes sweep nothing. |
| List the nodes | `declare-lost` | The ledger has the newest list of storage nodes that any node remembers. Until then no node follows its list. |
| Finish | `declare-lost`, which can be run again | Entries say what the storage nodes really hold. The newest whole weights have a new number, and the open round is dropped. Nothing is shipped. |
| Settle | `resume` | The lost rounds are paid for. Makers' keys are believed, and retention runs again. |

At first the emptied nodes voted under their old identities. Only an empty node knew that its vote can take the ledger back, and it cannot write until it has voted. So the id travels in the surveys that starting nodes make anyway, and the empty node
waits until each running member shows it. A member that kept serving makes no surveys, and is restarted. A node that was silent waits for the mark.
Each empty node draws its own id, since an id that it found on a survivor might already be in the old ledger from an earlier rescue. A key for each id keeps a late node from marking it twice.

Each node also remembers the rescues that its ledger has marked. One that starts, and finds another log that went on from its own by a rescue, sets its own aside.

Half of the logs hold every write that a majority had, so with an even number of nodes, the loss of exactly half is no rescue.
A member that has run since the founding shows no log, so it is restarted before the logs are counted. At first only one that was serving was, and a test then once saw a needless rescue. The likely cause is the moment in which it has stopped serving and still runs.

## What lost

| Way | Why not |
|---|---|
| Keep the open round when no disk shows a later version | No disk can show that the survivor was up to date. It rested the use of a number on the operator's word, and kept two paths through the account. |
| Mark the ledger whenever `declare-lost` is run | The loss of a minority would drop a round whose receipts the promise covers. |
| Let an aggregator finish the rescue | Two would race, and giving up a version is an operator's decision when storage nodes are down too. |
| Take a failed read as "gone" | Nodes say so only once they have refilled, and they refill by the old ledger. |

## The cost

An up-to-date survivor used to save the open round, where its sums had survived too. Now those updates are always lost, and `/v1/receipts/N/unhonoured` under the new number lists the ones that the ledger knew.
The manual's steps have one fewer, since aggregators stop by themselves, and one more, since a version must be released again.

`tests/simulation/test_recovery.py` plays random series of rounds, releases, pins, retention, backups, restores, rescues from old disks, wrong clocks and killed commands. With its rescue turned into a call of release 0.3.0's own,
7 of its 12 seeds fail there: in four a phone was refused a turn after `resume`, in two no backup could be made, and in one a spared version lost its weights. The ledger's start is tested only on real nodes.

`tests/simulation/test_long_recovery.py` adds changes of budget and keys, reverts, comparisons, disks whose blobs go back too, a killed `resume`, a loss before `resume`, and a restore of every backup at the end.
Its first 240 seeds found a forgotten budget, a reused number, a release that went back, a rounded account and a key that was vouched for too far. Of the seeds up to 1,000, three more found a bug each: 287, 288 and 887.

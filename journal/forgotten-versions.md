# A rescued ledger that has forgotten versions

## The problem

While every node held both ledger and blobs, the best disk left had the versions that its ledger knew. With the ledger on machines of its own, that no longer holds. An audit lost two of three ledger
disks, and the survivor was three versions behind. The ledger came back at V. The storage nodes held V+3, and had swept V's optimiser state and turns. No aggregator got ready, and V+1 would have been published twice.

## Options

| Option | Verdict |
|---|---|
| Tell the operator to restore | Safe, but it throws away versions that are whole on every storage node. |
| Keep old state longer | A survivor can lag by any amount, and numbers would still be reused. |
| **Bring the ledger forward from the nodes' markers** | Nodes already write a marker for each version that they see published, for `export` without a ledger. |

## Details that mattered

- Training goes on from the newest marked version whose files can all be read. `declare-lost` waits 30 s for a missing one, since its nodes may be starting.
- A version must name the one before, unless retention left a gap. So the markers of an abandoned history are ignored.
- Nodes sweep by the entries that they see. Until the newest entry is written, earlier ones claim every file, or a file that a later version shares could go.
- The privacy account comes from the newest manifest, but the settings are still the old ledger's. So `resume` names the older version when it asks whether they changed.
- Releases may have been forgotten too, so their numbers jump to the clock, as in a restore.

Versions taken up again are dated at the rescue, so their receipts are kept longer.

## Numbers that were still used twice

Two ways were left. A marker takes a node up to 3 s, so the very last version could have none. And where the lost disks held blobs too, the survivor may have been down for many rounds. One of our own tests published a second version 2 that way.

| Option | Verdict |
|---|---|
| The publisher writes the marker | Before its transaction, the marker may be false. After it, the gap is only shorter. |
| Always skip to the clock's number | A round's number is its version's, so the open round and its receipts would go at every rescue, mostly for nothing. |
| **Take an unmarked manifest as published** | It is durable before the transaction, and only a sealed round has one. If it was not published, it was about to be, with the same receipts. |
| **Ask for the highest version, and skip only if it is above what survived** | No disk can know that it was the stale one. `resume` needed the operator's word anyway, and does nothing without it. |

The last two are built. A close that was done twice can leave two manifests of one number. A later manifest shows which was published. Without one, the receipts are kept, that number serves no weights, and the weights go on under the clock's number.

A first version also skipped for a manifest whose files were incomplete. That is what stopping an aggregator in mid-publication leaves, so the loss of one disk could have dropped a sealed round. A ledger that has the round sealed now finishes it.

The manifest with the clock's number is stored before the ledger names it, and that transaction fails whenever a starting node has just changed the list of nodes. At first the next try took that manifest up as a forgotten version. Lost rounds were then counted from the clock's number, and cost one round's budget however many they were. Training now goes on only from a version that a round made.

The operator's word came too late if the round ended first. A ledger that had gone back to a closing or sealed round published it as soon as an aggregator started, and `end-round` and `revert` did the same on request.
A later skip then neither undid that number nor paid for its second noise. No close now takes a step until `resume` has the word.

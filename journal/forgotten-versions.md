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

A version that was published in the last seconds, before any node wrote its marker, is still lost, and its number used again. Versions taken up again are dated at the rescue, so their receipts are kept longer.

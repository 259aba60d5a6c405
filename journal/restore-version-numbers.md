# Version numbers after a restore

## The problem

A backup taken at version 40 knows nothing of versions 41 to 55, which phones have seen and caches hold. If the restored
cluster publishes 41 again, one number names two models, and a phone that has seen 55 is told `behind` for fifteen rounds.
Release numbers have the same problem, and so do tickets: one for the lost round 41 would be valid in the new round 41.
The restored cluster starts with empty disks, so nothing that it can read says how far the old one got.

## Options

These were judged by counter-example. Only the last was built.

| Option | What breaks it |
|---|---|
| The backup's version plus a fixed gap | Restoring the same backup twice gives the same number. |
| Count restores in the backup folder | A copy of the folder, or a read-only one. |
| Ask the operator for the highest number | They have just lost the system that knew it. |
| Take the highest `seen_version` that phones report | One phone can lie, and the one that saw the most may be off. |
| A random high number | Unique, but the second restore is lower than the first half of the time. |
| The backup's version plus the milliseconds since the backup | Backups of different ages disagree. Restore A, back that up as B an hour later, restore A again, then restore B: B's number is an hour lower than A's second. |
| The Unix time in milliseconds | A wrong clock, or more than 1,000 rounds a second. |

The sixth was the first plan, because it keeps numbers smaller. The counter-example shows that every restore needs the same
origin, and once it has one the backup's own version adds nothing.

## Choice

The clock. A round takes several synced ledger writes, and the quickest that we ran, with one phone and a tiny model, took
over 100 ms, so numbers never catch up with it. Thirteen digits fit a JSON double and the 18 digits of a file name. The
price is that clients need 64-bit version numbers, and that nothing may assume that version N-1 exists. A clock behind the
backup is refused, and `--above` covers one that was once ahead.

The restore publishes a new manifest that names the old files, so nothing is encoded again and the optimiser carries on.
Old tickets meet a gap in the ledger and get `no_longer_known`, which contradicts no earlier answer.

Releases needed one more field. A backup with no release would start again from 1, and inventing a release would ship
weights that nobody chose. So the ledger's settings carry a floor for the next release number.

## Restoring in many transactions

A thousand version records do not fit etcd's 128 operations. The restore first writes a random mark, guards every batch on
that mark's revision and on there being no round, and removes it in the transaction that opens the round. `init` refuses
while the mark is there. The first draft cleared an earlier attempt's records in a transaction of its own, under the same
guards as the batches. A delayed copy of it would still have passed them, and deleted the new records. The deletes now
travel with the write that moves the mark.

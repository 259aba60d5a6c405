# Backups in an object store

## The problem

Backups lay in one folder, on the chart's one disk, and the manual told the operator to copy it elsewhere. That folder holds the cluster's signing keys, so a plain copy in a bucket hands those to whoever can read the bucket. The copy must be encrypted to a key that no server holds.

That rules out the obvious design. `backup` reads the earlier indexes to decide what may be pruned, which receipts have expired, and which backup is the last record of a safeguard. A job that cannot decrypt the store cannot do that there.

## The options

Only the first was built.

| Design | For | Against |
|---|---|---|
| **The store holds an encrypted copy of the folder** | Every rule of keeping and pruning stays in one place. The sender needs only names and sizes, since no file changes under its name. | It still needs the folder's disk, with the keys in the clear. That host can read them from the ledger anyway. |
| No folder, and a plain list of each backup's objects beside its encrypted index | No disk | The rules that spare a backup need its budgets, holds and keys. They would be in the clear, or written twice. |
| One encrypted archive for each backup | Simple | It sends every kept version every time, and expired receipts could not be taken out. |
| Leave it to `rclone` or `restic` | No code | Their keys are symmetric, so the server would hold one that reads the copy. |

Each object is a libsodium sealed box. PyNaCl was a dependency already, and a file is at most one layer or one model, which `backup` holds in memory anyway. The key is an Ed25519 one from `keys generate`, so there is no new kind of key file. `age` would have let other tools open the objects, for one more native dependency.

The client is boto3, as an extra. It is pure Python, so it also suits the Pythons for which few wheels exist.

## What a plain mirror would have got wrong

| Case | A plain mirror | Here |
|---|---|---|
| The folder's disk is lost, and the next backup begins an empty one | Deletes every older backup in the store, just when they are needed | The store names its folder, and takes no other. `restore --from` gives a new folder that name. |
| The folder loses one file of an older backup | Deletes the last copy | An object stays while an index in the folder needs it. |
| A file rots in the folder before it is sent | Sends it | Its hash is checked first. |
| The run is cut short | May leave an index without its files | Files go first, then the other models' indexes, then the index that names those. Deletions go the other way. |
| The public key is changed | Mixes two keys in one backup, since old files are not sent again | Refused |

A sealed box does not say who made it. Whoever has the public key and can write to the bucket could forge a whole backup, so the store is shown only a hash of that key. A signature would need a key on the backup's host, and a second public key that outlasts the cluster. We did not add that.

## Evidence

`tests/operator/test_backup_offsite.py` runs against SeaweedFS 4.18 on loopback, behind a link that cuts uploads and downloads in the middle of a body. It restores a cluster of two models from the store, and tries a wrong key, folder and password, and damage on each side.

It found one bug. When every try of a download is cut, boto3's helper raises an error of a third package, which reached the user as a traceback.

No other store was tried, and no speed was measured. An object is sent in one request, so a file can be 5 GB at most on Amazon's store.

## What may be removed there

At first the store followed the folder, and [lost every backup to a cut fetch](bugs/backup-emptied-the-store.md). Now a prune notes each index under `pruned/` before it removes it, and only a noted index goes from the store.
The sender cannot read the store's indexes. So files go only while every index there is either noted, or known to the folder and whole. Expired receipts go regardless, on their own note.

| Weighed and not built | Why not |
|---|---|
| Note every file too | A prune cannot tell whether a backup that only the store has needs the file, so the check above is needed anyway. |
| Clear a note once the store has obeyed | A second store would keep that backup for good. The newest 10,000 notes stay. |
| Refuse to send while the store has unknown backups | The newest backup would then have no copy, just after a disk was lost. |
| A list of each index's files in the clear | It would let the sender prune files, but not judge safeguards or last copies. |

# What a backup folder may believe

A folder had one file with no hash, `receipts-from`, and ordered its backups by their dates. Six bugs came from those two.

**Order.** A backup is newer if its latest version is higher. Among equals, each takes a number above those already in the folder, under the folder's lock. Dates are left only to guess whether an unreadable index was the newest.

**Expiry.** Receipts name phones, so they must leave old backups when the cluster lets them go. But after a restore the folder holds two lines of history, and the cluster speaks only for its own.
Its line is the versions that it lists, those that their manifests name as parents, and any version with no jump between it and one of those. `protocol/numbering.py` makes that decidable: a jump is at least 1,000, and ends at a clock's number.
So in a cluster that has jumped, 1,000 versions in a row that no backup holds look like a jump, and older receipts then stay. That errs towards keeping.

| Way to record an expiry | Why not, or why |
|---|---|
| One mark for the folder, with a hash | It still speaks for every line. |
| The lost ranges, kept in the ledger | Clusters that release 0.3.0 restored have no such record. |
| A list in the newest index | One damaged or deleted index would make all the older backups unrestorable. |
| By age alone | The retention may have been shorter for a while, and the service's age goes back with a restore. |
| An empty file for each round, which excuses only files that are gone | It has nothing to damage, and a false one hides nothing. This was built. |

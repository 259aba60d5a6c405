# etcd left the name of a new database unsynced

- **Found by** a model that read [etcd's changelogs](../etcd-release.md).
- **How it showed.** It was never seen. After a snapshot or a defragmentation, a power cut could bring back the old database beside a log that has gone past it.
- **Cause.** etcd 3.5.30 renames the new file into place, and does not sync the folder.
- **Fix.** The node syncs that folder: at once after a defragmentation, and within 2 s of any other new database.
- **Test.** The last two of `tests/storage/test_etcd.py`. The second puts an old database back after a full stop, and the node is replaced with nothing lost. That one passed before the fix too.
- **Cost.** One `stat` every 2 s.
- **Tries, and what remains.** conda-forge has no etcd after 3.4.16. A cut within those 2 s can still cost that node its ledger, which counts as one lost disk. No real power cut was run.

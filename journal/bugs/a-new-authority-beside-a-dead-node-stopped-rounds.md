# A new certificate authority beside a dead node stopped the rounds

- **Found by** a model testing a cluster over several sites.
- **How it showed.** With one node of five dead, new folders were copied to the other four. All then waited for the dead one.
- **Cause.** etcd reads the authority only when it starts, so every node restarted its member at once.
- **Fix.** The node [restarts etcd in place](../restart-in-place.md), once it has shown that the disk has all that etcd wrote.
- **Tries that failed.** [Having the others vouch for a stop in good order](../farewell.md) could lose a write, and was taken out. Putting the restart off until every node is up was dropped on paper: etcd would go on trusting an authority that has leaked.
- **Test.** `tests/storage/test_new_authority.py`. The finder's case now passes too.
- **Cost.** Such a restart reads the log's last file twice, and no longer commits a barrier.

# A cluster's only node, nearly full, was refused a replacement with no way out

- **Found by** a model reading the replacement of a full node.
- **How it showed.** With under 128 MiB free, `nodes replace s0 s0 URL` said only "s0 is the only storage node".
- **Cause.** To give up its name a node restarts, and its etcd may not start on so little. Such a node leaves first, which the only one cannot.
- **Fix.** In part. The command now says why, and to make room or give the new node another name, which needs no restart.
- **Test.** `test_the_only_node_is_replaced_under_another_name_when_it_might_not_restart` in `tests/storage/test_full_cluster.py`.
- **What is left.** The name cannot be kept until there is room. `tests/known_issues/test_storage.py` shows it.
- **Tries and wrong guesses.** Restarting it all the same was dropped on paper. If etcd then did not start, the only ledger would be down, on a disk where nothing can be deleted without it.

**Cost.** It was not recorded.

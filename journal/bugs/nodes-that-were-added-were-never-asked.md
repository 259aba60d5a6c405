# An allowed loss became a rescue, because nobody asked the nodes that had been added

**Found by.** a model trying to break the rescue from one voter.

**How it showed.** Three nodes grew to five while one was down. Two disks were then lost, and their settings still listed three nodes. Those three said that too few had a ledger, and `declare-lost` went on from the old disk. The two new nodes, which were sound, gave up their logs.

**Cause.** A node learns of a newer list only from the nodes in its own.

**Fix.** The new nodes keep calling the old ones, and say who they are. A node that finds nobody serving now asks such callers too, and takes their list if they are of its cluster.

**Test.** `test_a_node_that_missed_two_additions_hears_of_them_from_their_calls` in `tests/storage/test_rescuing.py`.

**Cost.** None. If the added nodes are down as well, only the settings can tell of them.

# A rescue hung if the surviving disk had missed changes of the nodes

**Found by.** a model trying to break the rescue's newest fixes.

**How it showed.** `declare-lost` gave up after two minutes when the survivor had been down through a retirement, or through two replacements. After a rescue of five beside a dead host, one emptied node could not join, and a second rescue waited for that host. A declared node that was only frozen held a rescue up too.

**Cause.** Emptied nodes voted as the members that the survivor's etcd remembered, and the start-up rule counted by the newest list.

**Fix.** [The rescue begins with one voter](../rescue-from-one-voter.md), and every other node joins it. A ledger node that finds none of the others asks the storage nodes for the list. `declare-lost` takes the newest list also where the storage nodes keep the ledger.

**Test.** `test_five_nodes_are_rescued_twice_beside_one_dead_host` and `test_a_rescue_does_without_a_declared_node_that_is_only_frozen` in `tests/storage/test_rescuing.py`. `test_a_rescue_goes_on_from_a_ledger_node_that_missed_a_retirement` and the one after it in `tests/operator/test_rescue.py`. Three of them had been expected failures. `test_a_rescue_takes_the_newest_list_where_the_storage_nodes_keep_the_ledger` was added later, and fails without that part of the fix.

**Cost.** See the design.

**Tries that failed.** The frozen half had been written off as having no fix, which was true only of the old design. The test of a disk that knows none of the other ledger nodes failed on the new design too, since that node never asked anyone who knew better.

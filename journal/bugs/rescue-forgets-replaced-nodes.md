# A rescue brought back an old list of storage nodes

**Found by** a model testing the operator's tools.

**How it showed.** The surviving ledger node had missed the replacement of two storage nodes of three. After the rescue the new nodes were "not in the cluster", no round ran, and no change of nodes was accepted. With all three replaced, whole versions were forgotten.

**Cause.** The rescue believed the survivor's list, and the nodes, which knew better, followed it and forgot theirs.

**Fix.** Nodes do not follow a marked ledger until `declare-lost` has written the newest list that any of them remembers.

**Test.** `test_a_rescue_keeps_the_storage_nodes_that_its_ledger_never_heard_of` in `tests/operator/test_rescue.py`.

**Cost.** One more transaction. The list of ledger nodes is still the survivor's, as etcd's own is.

**Tries and wrong guesses.** Letting each node compare its epoch with the ledger's needs no extra step, but the new list gets a low revision, and a node with a list from between the two would then seem the newest.

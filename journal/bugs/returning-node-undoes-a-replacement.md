# A node that had been down through a rescue wrote its old list of nodes into the ledger

**Found by** a model testing the operator's tools.

**How it showed.** After a rescue the dead host was replaced. When it booted again, the ledger listed it once more and dropped its successor, with no command. With three nodes replaced, rounds stopped.

**Cause.** Lists of nodes are ordered by their epoch, which is a ledger revision, and a rescue takes revisions back. A node reset its epoch only while the ledger's revision was still lower. After that it ignored the ledger's list, and wrote its own back when it raised the epoch.

**Fix.** A list that a node reads from the ledger always wins. Between nodes, lists are ordered by the number of the last rescue and then by the epoch. That number is above any that a node knows when `declare-lost` runs.

**Test.** `test_a_node_that_missed_a_rescue_does_not_bring_back_its_list_of_nodes` in `tests/operator/test_rescue.py`.

**Cost.** None.

**Tries and wrong guesses.** Letting the ledger win is not enough by itself: a node that restarts asks the others before there is a ledger to read. etcd 3.4 cannot raise its revision, which would have kept one number.

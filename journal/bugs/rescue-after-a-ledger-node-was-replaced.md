# No rescue worked if the surviving disk had missed a new ledger node

**Found by** a model testing the operator's tools.

**How it showed.** With five ledger nodes, `declare-lost` failed after two minutes while the new node's etcd exited again and again. With three it ended, and the ledger listed the erased node again.

**Cause.** The nodes took the newer list from the storage nodes, and the start-up rule gave a place to the new one, which the survivor's etcd did not know. `declare-lost` took only the storage nodes from the newest list.

**Fix.** An empty node that finds it has no vote reports itself as a learner, so another takes its place. `declare-lost` takes the whole list.

**Test.** `test_a_rescue_goes_on_from_a_disk_that_missed_a_new_ledger_node` in `tests/operator/test_rescue.py`.

**Cost.** A majority of the survivor's own members must start, so an address that was retired meanwhile may be needed again.

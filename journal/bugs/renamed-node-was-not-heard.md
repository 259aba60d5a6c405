# Replacing a node under its own name stopped the ledger

**Found by.** a model testing the storage nodes under faults.

**How it showed.** Every node ran on a sound disk, and no phone got a receipt: 4 of 13 replacements among two nodes, with no fault.

**Cause.** The old node read its new name first and restarted its etcd, which took the quorum before the other had read the list. That one dropped answers under a name that it did not know, and asked unlisted callers only if nobody said `serving`. A member without a quorum keeps saying so.

**Fix.** A node takes the newest list from any node of its cluster: a listed one under its leaving name, and every unlisted caller, whether its own member runs or waits. A node that has only heard of its new name keeps that list across its restart.

**Test.** `test_a_renamed_node_tells_the_one_that_lost_its_quorum_before_it_read_the_list` in `tests/storage/test_old_lists.py`.

**Cost.** One call every two seconds to a node that waits to be added.

# Replacing a node under its own name stopped the ledger

**Found by.** a model testing the storage nodes under faults.

**How it showed.** Every node ran on a sound disk, and no phone got a receipt: 4 of 13 replacements among two nodes, with no fault.

**Cause.** The old node read its new name first and restarted its etcd, which took the quorum before the other had read the list. That one dropped answers under a name that it did not know, and asked unlisted callers only if nobody said `serving`. A member without a quorum keeps saying so.

**Fix.** A node takes the newest list from any node of its cluster: a listed one under its leaving name, and every unlisted caller, whether its own member runs or waits. A node that has only heard of its new name keeps that list across its restart.

That first fix was half of one. The start-up model then showed the mirror image: the other node reads the list first and restarts, and the renamed one runs on under its old name, called only by nodes that it lists. A running member now also takes the list of the node that it glances at, every 10 s.

**Test.** `test_a_member_that_lost_its_quorum_before_it_read_of_a_new_name_hears_of_it` in `tests/storage/test_old_lists.py`.

**Cost.** One call every two seconds to a node that waits to be added.

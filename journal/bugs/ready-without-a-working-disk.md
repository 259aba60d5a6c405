# A node said ready with a hung or a full disk

**Found by.** A model testing with real disks, and one using the product by its manual.

**How it showed.** A node with a frozen file system passed `/readyz` for 90 s and three versions. An idle node with a full disk passed it too.

**Cause.** Readiness counted only writes that had failed in the last 10 s. A hung write never fails, and an idle node makes none.

**Fix.** A node writes and syncs a few bytes every 5 s. It is not ready if that fails or has taken 20 s, or if it has no room for blobs. A node that is only full still counts as caught up when the nodes are changed.

**Test.** In `tests/storage/test_holding.py`: `test_a_node_whose_disk_hangs_is_not_ready` and `test_an_idle_node_with_a_full_disk_is_not_ready`.

**Cost.** One `fsync` every 5 s on each node.

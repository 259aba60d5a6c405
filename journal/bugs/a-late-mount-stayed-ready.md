# A node whose disk was mounted under it stayed ready

**Found by.** A model testing with real disks.

**How it showed.** A node booted on an empty mount point, refilled and took pieces. Its disk was then mounted, and hid them. It said `ready`, and one more lost disk lost three receipts.

**Cause.** A node doubted its disk only when it started.

**Fix.** The node holds its blob folders open, and compares them with what their paths lead to, twice a second and before it acknowledges a write. If they differ it starts again inside its process, and a start makes any disk safe. `node.json` is never written to another folder than the locked one, since it would claim too much for an old disk.

**Test.** In `tests/storage/test_holding.py`: `test_a_node_starts_again_on_a_disk_that_is_mounted_under_it`. In `tests/storage/test_disk.py`: `test_a_write_is_not_acknowledged_on_a_disk_that_was_swapped`.

**Cost.** Four `stat` calls in each write. For up to half a second etcd runs on with its old files.

**Tries and wrong guesses.** Exiting would be less code, and would leave the node down wherever nothing restarts it.

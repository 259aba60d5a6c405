# A damaged inode passed the scrub, or ended the node

**Found by.** A model testing the storage nodes.

**How it showed.** On ext4, a file's inode was given a bad checksum on each node in turn. Every node said `ready`, and in the end the file got 503. With a folder's inode damaged, the node exited with a traceback at every start.

**Cause.** The scrub asked for the file's size first, and swallowed that error. A read answered 507 and set nothing aside. A listed name counted as held. The listing of a folder was outside any handler.

**Fix.** A file that cannot be read is set aside, unless it is gone or the process is short of descriptors or memory. A damaged folder counts as empty. A node is not ready while it lacks something that it has had. ext4 lets nobody replace such an inode, so the node says `cannot write` until `fsck` has run. A batch that fails is stored one file at a time, so that new versions still arrive.

**Test.** In `tests/storage/test_holding.py`: `test_a_node_with_a_damaged_inode_runs_on_and_is_not_ready`.

**Cost.** Such a node fetches the file again every 10 s. Any node is briefly not ready while it mends.

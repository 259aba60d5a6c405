# One bit passed for a later etcd

- **Found by** a model testing the storage nodes.
- **How it showed.** The stored `3.5.0` read `3.7.0` on one disk of three. That node exited at each start, asking for etcd 3.7, and the others waited for it.
- **Cause.** The guard against going back to an older etcd believed a value that has no checksum.
- **Fix.** `node.json`, which has a hash, notes the line of etcd that last started. The guard lets that line through, and a stored version beyond it is damage.
- **What remains.** A disk of an earlier release has no such note until its first start.
- **Test.** `test_a_wrong_bit_in_the_stored_release_of_etcd_is_damage`, in `tests/storage/test_sound_majority.py`.
- **Cost.** None.

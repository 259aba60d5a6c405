# The only node could not be replaced under its name with under 128 MiB free

- **Found by** a model testing the changes of nodes. The manual stated it.
- **How it showed.** `nodes replace` refused, and advised another name.
- **Cause.** The old node restarts under another name, and the command feared that its etcd would not. The limit was half of the reserve, a guess. etcd needs 76 MiB to start, but 64 of those are a file that it already holds while it runs.
- **Fix.** The limit is what a restart needs: 16 MiB beside that file. Below that a restart could stop the only ledger, so the command still refuses, and another name still works.
- **Test.** `test_the_only_node_is_replaced_under_its_name_with_little_room`, in `tests/storage/test_full_cluster.py`, with 17 MiB.
- **Cost.** None.
- **Two neighbours are no bugs.** With most disks full, [a file that is on no node that answers](a-full-cluster-takes-no-larger-disk.md) holds up a change beside a silent node. In one history it is lost already. In another the silent node has it, and the change would lower the losses that it outlasts. The nodes that answer are alike in both, and the refusal names the way on, which is to replace the silent node first.
  And with no byte free no write can be made durable, so no ledger can commit. Blobs leave 256 MiB, so only another program can do that, and `status` says to make room.

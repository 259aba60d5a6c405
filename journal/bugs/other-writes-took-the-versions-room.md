# Other writes took the room that was kept for the version

**Found by** a model testing the storage nodes, and another testing the system's limits, on small disks.

**How it showed.** A round with receipts and its quorum never published, until someone freed space. There were five ways:

| What took the room | Trigger |
|---|---|
| Whole copies of the open round | One node of three died, and its vote was suspended. |
| A replay's sums | Nodes refused a commit, so the aggregator retired and replayed its own logs. |
| Commits | A runnable model had been counted as a written part of the version. |
| Commits | The estimate left out the manifest, the receipts and the rounding to blocks: 3.10 MB of 3.48. |
| Commits | Only bytes were kept, and the disk ran out of inodes. |

**Cause.** The guard named the one write that it held back. Its size was a guess from the latest version. By reading, a retried layer also counted twice, and a node kept nothing between its start and its first read of the manifests.

**Fix.** [The rule is turned round](../room-for-versions.md#the-rule-turned-round-in-080), and counts all that a close writes. A replay that is refused is made in memory by the close. A node begins with what its own disk says.

**Test.** `tests/storage/test_earmarks.py`, `test_close_size.py` and `test_kept_room.py`, and `test_replays_that_the_nodes_have_no_room_for_are_made_in_memory`. The finders' six scripts hold.

**Cost.** One model under Muon keeps room for whitening even if it never takes that up. A node that restarts beside a silent one, on a disk this full, is not ready until the round is published. A close that folds the logs of many owners in memory is slower, and can pass `memory_gb`.

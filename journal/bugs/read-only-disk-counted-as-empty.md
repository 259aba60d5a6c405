# A node that could not start etcd counted as empty

- **Found by** a model testing disk faults, 3 times of 3. Another saw it once with no inodes left.
- **How it showed.** One node had missed versions 2 and 3, a second came back with an old disk, and the third's sound disk turned read-only. The first two
  started with no command. `latest` went from 3 to 1, and version 2 was published again.
- **Cause.** Any two exits of etcd before it served counted against the folder, and the node then reported that it had no log. So did any error in
  reading the log. The start-up rule took the best log for an empty disk.
- **Fix.** A node that cannot write to its disk or read its log gives no report, so the others wait for it as for a dead one. Only two exits that etcd's last
  words lay to the folder make it count as empty (`child.blame`). A lack of room, memory or descriptors counts for nothing. Any other cause has the folder
  replaced, but only through a quorum of the others, who then hold all that it did.
- **Why not always wait?** A best log with a bad checksum would then hold up a full start, and one damaged disk must need no command.
- **Tests.** `test_the_best_log_is_waited_for_while_its_etcd_cannot_start` and the two after it, in `tests/storage/test_sound_nodes.py`.
- **Cost.** With a log that cannot be read and no majority of the others, the ledger waits for the disk or for `declare-lost`.

# `nodes retire` returned while the node was still needed

**Found by.** A model testing the storage nodes.

**How it showed.** One of three nodes had rotten pieces that no scrub had seen. A sound node was retired, and erased once the command had exited with 0. All three receipts of the open round were then not honoured.

**Cause.** Three things. Nodes vouched for pieces that they had not read since they wrote them. The refill asked only the new list, which could not give the blobs. And a blob that no node could give counted as settled, which was all that the command looked at.

**Fix.** Before a storage node goes, the command writes the old list once more. Every node then hashes its live pieces and its newest version, and mends them while the leaver still counts. The command waits for every node that is ready or mending, where a majority had done. `storage/reshaped` now names the node that left last, and a refill that has missed a blob once asks that node too. If it is silent while some blob is on no listed node, the command fails and says to keep the disk.

**Test.** In `tests/storage/test_membership.py`: `test_rotten_pieces_are_mended_before_a_node_leaves` and `test_a_node_that_has_left_is_read_from_and_waited_for_while_it_is_needed`.

**Cost.** A retirement takes one more round of the nodes' polls, up to 8 s when idle, and each change hashes the open round and the newest version again. Older versions are still only checked by the scrub.

**Tries and wrong guesses.** Reading from the leaver alone looked enough. By the rule's arithmetic it is not: from nine nodes to eight and then seven nobody has to copy anything, so four rotten nodes would stay unseen until three sound pieces of four were left. Aggregators also read only the listed nodes.

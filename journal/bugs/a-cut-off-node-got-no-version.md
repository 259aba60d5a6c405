# A node that could reach no other got no version

**Found by** a model testing the storage nodes, which dropped every packet between one node of five and the other four.

**How it showed.** The aggregator reached all five, and the manual says that such a node gets a version's files from it. The node had none of the 144 files of six versions.

**Cause.** The writer sends the bytes itself only once a node's copy has failed. With dropped packets that takes seconds, and the write was given up as late after 0.7 s.

**Fix.** The writer tells the node how long it waits. If a copy has taken a tenth of that, the node asks three others whether they hear it, at most once a second. If none answers in time, it refuses the copy. The writer then sends the bytes, and judges the node by that write alone.

We did not have the writer send beside every slow copy. It cannot tell a cut link from a busy node, and the relay is there to spare its link.

**Test.** `test_a_node_that_hears_no_other_refuses_a_copy_so_that_the_writer_sends_it`, in `tests/storage/test_blobs.py`. The finder's script holds.

**Cost.** Up to three small calls a second from each node while its copies are slow. A close waits half a second longer for each hop to such a node. A node that is cut off from only some others may still be passed over, and fetches the files afterwards.

# Four sound nodes waited for each other after a full stop

- **Found by** a model testing the storage nodes, 6 times of 6. Eight of 13 starts took over 45 s.
- **How it showed.** Two nodes ran etcd, and the other two said that they waited for the rest to make a majority.
- **Cause.** A node tried the barrier once a majority of the *others* ran, which among four is no quorum. It said "starting" for the 3 s that the barrier
  took to fail, and the rule counted that as the last place taken. The node that should have had the place did the same. The model of the rule had only odd
  sizes, took the barrier as one step, and did not ask whether nodes ever start.
- **Fix.** A node says "starting" only after it has read through a quorum.
- **Not taken:** asking for a majority of all nodes. A node that is being added is not yet in etcd, and then the smaller number is a quorum.
- **Tests.** `test_a_node_holds_no_place_while_it_looks_for_a_quorum_among_half_of_four` in `tests/storage/test_model.py`, and `test_four_nodes_start_after_each_full_stop`, in
  `tests/storage/test_sound_nodes.py`.
- **Cost.** One more read before each barrier.

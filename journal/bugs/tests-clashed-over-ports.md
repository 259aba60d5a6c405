# Tests clashed over ports

**Found by** a run of the whole suite beside other clusters, in [the last check of 0.6.0](../final-check-of-0.6.0.md).

**How it showed.** A storage node of `test_no_second_node_is_added_to_full_ones_while_the_first_has_copied_nothing` found its address in use.

**Cause.** The first guess was that another cluster had drawn the same block, but the lock on a block is held for the whole of that test. What fits is the node's own dead etcd.
The test kills a node and at once starts it again inside the test's process. The rig waited only for the node, and a killed etcd keeps its sockets until its `fsync` returns.
With an idle disk, etcd's port was free at once after all of 66 kills. Beside `dd conv=fsync` it was still taken after 6 of 48, for up to 87 ms. A new process takes a second to start, which hid this everywhere else.
The failed run's log is gone, so this is the likely cause and not a proven one.

Reading found two more ways to lose a port:

- Six tests asked the kernel for a port, closed it, and listened on it later. Meanwhile any outgoing connection could get it.
- A cluster that stops gives up its blocks, and wants the same ones when it starts again. Meanwhile another cluster could draw one.

**Fix.** The rig waits for the whole process group. The six tests reserve a block. A released block gets a connection in `TIME_WAIT`, and a draw passes over such blocks while there are others.
The kernel keeps that mark for a minute, so it needs no file and holds between checkouts and users.

**Test.** `tests/storage/test_rig.py`, and `test_a_released_block_is_drawn_last_and_can_be_taken_back` in `tests/operator/test_local.py`.

**Cost.** One loopback connection for each released block. A cluster that stays stopped for over a minute can still lose a port, and then says so.

# A node with a hung disk held a place, even when declared lost

- **Found by** a model testing disk faults, 2 times of 2.
- **How it showed.** One node's disk hung, and a second node restarted. 100 s after `declare-lost`, the two sound nodes still waited for each other.
- **Cause.** The rule counted every node that said "running" as one of the bare majority. The operator's word only excused silence.
- **Fix.** A node that is declared lost has no place if the others can make a majority without it. Nobody waits for it to stop, either.
- **Not taken:** asking its member to stop. A node whose disk hangs may never get to it.
- **Test.** `test_a_node_that_is_declared_lost_takes_no_place`, in `tests/storage/test_sound_nodes.py`.
- **Cost.** The log of a node that is declared lost is no longer used when it is not needed, even if it is the best.

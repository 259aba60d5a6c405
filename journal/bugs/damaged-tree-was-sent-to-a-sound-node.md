# One damaged tree took a sound node with it

**Found by.** a model's guess, from the damaged tree that said ready. The first test of it showed the loss.

**How it showed.** A node had missed over 5,000 entries, and the leader had one wrong bit in its tree. The returning node was sent that database in place of its own, and etcd panicked on it. Once the leader restarted, only a rescue was left.

**Cause.** etcd sends its file as it is, and checks the tree only when it opens one. The leader did not know of its damage.

**Fix.** A node that passes the barrier has the leader walk its tree, and waits until a damaged one has handed on the lead. A damaged member steps back only for members that have been judged, since one that is still starting may be about to fail on its copy. A member that was only cut off can still be sent damage that is younger than the leader's last walk. The source then runs on until the copy has been replaced.

**Test.** `test_a_damaged_tree_is_not_sent_to_a_node_that_is_far_behind` in `tests/storage/test_damage.py`.

**Cost.** One walk on the leader for each start.

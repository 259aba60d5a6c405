# A learner waited for a node with no log

**Found by.** The exhaustive model of changes of members, before the release. It was not seen on real processes.

**How it showed.** One node grows to three. A stops before it has applied C's promotion, B has yet to hear of its own vote, and C's disk is put back to before it had a log. The three then wait for each other.

**Cause.** A learner that may have a vote had just been made to wait until the chosen nodes have taken their places, since they would stop it again. C was chosen, but A's list gives it no vote to start with.

**Fix.** The learner waits only for a chosen node that has a log. Otherwise it starts, as in 0.7.0.

**Test.** `tests/storage/test_model.py`: `test_no_old_disk_loses_a_write_while_one_node_grows_to_three`. It is now sound in 67,012 states.

**Cost.** A chosen node with no log may still ask the learner to restart etcd.

# A learner held a place in the majority

- **Found by** a model testing the storage nodes, 2 times of 2.
- **How it showed.** While `nodes replace` brought in a new node, an old one restarted. All three ran and waited for each other, and nothing timed out.
- **Cause.** The start-up rule counted a running learner as one of the bare majority. It has no vote, and gets none without a quorum.
- **Fix.** A report says whether its node is a learner, and the rule starts a majority of the rest. A node notes that it is a learner only once etcd has
  added it, and notes its vote as soon as it hears of it. Among an even number a learner starts too, in case it has a vote and has not heard.
- **Test.** `test_a_learner_takes_no_place`, in `tests/storage/test_sound_nodes.py`.
- **Cost.** None measured. If a node stops between getting its vote and hearing of it, the rule leaves its log out. That matters only if another disk
  forgets in the same outage.

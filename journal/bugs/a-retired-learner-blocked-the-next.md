# A retired learner blocked the next

- **Found by** a model testing the storage nodes.
- **How it showed.** A newcomer froze as its etcd began to listen, and was retired. The next `nodes add` waited for it "to resume, stop or be retired".
- **Cause.** A learner has no name until it has started, so the command passed over it. The next newcomer would have removed it, but looked for frozen members first.
- **Fix.** A node that joins anew does not wait for learners, since it removes them all before it starts.
- **Test.** `test_a_frozen_learner_that_is_not_listed_keeps_no_node_from_joining`, in `tests/storage/test_sound_majority.py`.
- **Cost.** None.

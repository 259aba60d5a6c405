# A learner that lost its disk never got its vote

- **Found by** a model testing disk faults, 2 times of 2, from a lead of another that had read the code.
- **How it showed.** A node lost its disk in the second for which it was etcd's learner. It then said `catching up with the ledger` for good.
- **Cause.** It started under the learner's identity, and asked for a vote only if its own disk said that it was a learner.
- **Fix.** After the barrier a node takes that from etcd's list of members.
- **Test.** `test_a_learner_that_loses_its_disk_still_gets_its_vote`, in `tests/storage/test_sound_nodes.py`.
- **Cost.** None.

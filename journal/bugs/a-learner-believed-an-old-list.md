# A learner believed an old list of members, and never got its vote

- **Found by** a model testing the ledger's history, with five nodes of which one had a hung disk.
- **How it showed.** Another node restarted, joined anew as a learner, and said "catching up with the ledger" for good. It also held etcd's one place for a learner.
- **Cause.** It asked one serving member for the list of members, which etcd answers without a quorum. The hung one still listed the node's old identity as a voter, so the node noted that it had its vote and never asked again.
  That came with the fix that has [a learner report itself](learner-held-a-place-in-the-majority.md). 0.3.0 asked until it served.
- **Fix.** The node notes its vote only once its own member answers a linearizable read, which a learner refuses.
- **Test.** `test_a_learner_that_is_shown_an_old_list_of_members_still_gets_its_vote`, in `tests/storage/test_sound_nodes.py`.
- **Cost.** It hears of its vote a moment later, on which [no answer rests](a-write-rested-on-an-unaware-voter.md).

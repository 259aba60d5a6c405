# A restart beside a cut link stopped rounds

- **Found by** a model testing the storage nodes.
- **How it showed.** The link between two nodes of three was cut, and the third was restarted. It heard from both, and never started.
- **Cause.** The two that ran on held both places of the bare majority, though they could not reach each other.
- **Fix.** After 10 s, the waiting node asks one of them to stop, if that one says that it misses the others, and its log is no better than the waiting node's own. A node that misses another cannot start, so it now loses ties between logs.
  Neither touches safety: the models let any member stop at any time, and any node win a tie.
- **What remains.** A cut of etcd's peer ports alone is not seen. Five nodes were not run.
- **Test.** `test_members_that_hold_every_place_and_cannot_reach_each_other_give_one_up`, in `tests/storage/test_sound_majority.py`.
- **Cost.** Rounds stop for those 10 s and a start.

# A cluster whose disks are all full cannot be given a larger one

**Open.** No fix was tried, for lack of time.

- **Found by** a model testing the changes of nodes. 0.3.0 does the same.
- **How it showed.** `nodes replace` onto a larger disk stopped halfway with "too few nodes are caught up". Nothing was lost.
- **Cause.** Each step waits until a majority hold what the last list needs, and a full node cannot store the whole copies that it owes. Also, a disk that fills by itself stops a little above the reserve
  and says "cannot write", which `NodeInfo.is_sound` does not take for full.
- **The way round.** Free space or set a retention first.
- **Test.** `test_a_cluster_whose_disks_are_all_full_takes_a_larger_one`, in `tests/known_issues/test_storage.py`.

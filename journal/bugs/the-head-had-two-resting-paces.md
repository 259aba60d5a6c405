# The head had two resting paces

**Found by.** A model testing the servers, who ran the audit.

**How it showed.** The audit failed on a layer's `age`. That check was wrong after a revert, and an exact one in its place showed the head's search beginning again. No release had this.

**Cause.** Paces rested under the optimiser's name, and the head steps by Adam under both `adam` and `muon`.

**Fix.** A layer takes up the newest resting pace of its own method.

**Cost.** None.

**Test.** `test_the_head_keeps_one_pace_for_adam_and_muon_whatever_comes_between`, in `tests/learning/test_changes.py`.

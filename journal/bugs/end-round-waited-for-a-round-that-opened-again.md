# `end-round` waited for a round that had opened again

**Found by** a model recording requests under faults.

**How it showed.** A masked round that `end-round` had only hurried [opened again](ending-a-round-dropped-updates-unasked.md), because a last upload had begun a bucket. The command waited two minutes, and said that the round was marked as ended.

**Cause.** The command looked only for the new version. Running it again, as its help advised, could not help if every layer had its quorum: the server answered that the round was hurried already.

**Fix.** `status` says whether a close now would fall short. The command follows a hurried round, and if that stays open and short for 3 s, it says why and asks its usual question.

**Test.** `test_a_hurried_round_that_opens_again_is_asked_about`, in `tests/operator/test_ending_early.py`.

**Cost.** The command reads the status five times a second until the seal.

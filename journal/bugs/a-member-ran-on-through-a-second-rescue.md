# A member that ran on through a second rescue never joined it

**Found by.** a model trying to break the rescue from one voter.

**How it showed.** It had joined a first rescue, and was cut off through a second, made from the disk that had missed the first. It came back running, and said for good that there was no majority. One restart of another node then stopped the cluster.

**Cause.** The second rescue's etcd had never heard of it, so it was not told that it was removed. And it stopped itself only for a history that went on from its own.

**Fix.** A member with no quorum stops when another has any rescue that it lacks.

**Test.** `test_a_member_that_ran_on_through_a_second_rescue_joins_it` in `tests/storage/test_rescuing.py`.

**Cost.** None.

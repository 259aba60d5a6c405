# Nobody joined a second rescue once a member of the first was back

**Found by.** A run of random rescues on real processes, just after the fix for [its sibling](a-rescue-waited-for-a-log-that-was-given-up.md).

**How it showed.** A second rescue began from a disk that had missed the first. A declared node, cut off and still running, then came back. The emptied node said for good that it waited to join the rescue.

**Cause.** A running member was passed over only if its history was an earlier part of another's. Here neither was. So the emptied node asked for its barrier at the returned one, which still said that it served and had no quorum.
A learner would have asked for its vote there too.

**Fix.** A node that the rule tells to join a rescue takes its guide from that rescue's history. A learner asks only members that have all of its own.

**Test.** `test_a_second_rescue_is_joined_though_a_member_of_the_first_has_come_back` in `tests/storage/test_rescuing.py`, and "any history" planted in `tests/storage/model_rescuing.py`.
That model had missed it because its stories ended as a rescue began. Some now begin there.

**Not taken.** Beginning anew from the returned log, which is newer. Its node was declared lost, and may be unable to stop its member.

**Cost.** It was not recorded.

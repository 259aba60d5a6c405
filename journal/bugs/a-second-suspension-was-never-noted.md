# A node that died twice within five minutes stopped the next restart

**Found by.** A model testing the storage nodes of 0.7.0, on real processes.

**How it showed.** Of three nodes, C died, lost its vote, returned and died again. A minute later A was restarted in good order. A and B then waited for C without end, and `status` called the wait necessary "while a silent node has a vote". C had none. Both disks noted one removal, and the log had two.

**Cause.** A start may pass over a suspended node only if some voter has noted a commit since the last removal. The suspender skipped that note if the members and the five-minute period were those of its last one. After the second removal they were, because nothing cleared the hint while all three voted.

**Fix.** The note is due again whenever a look finds other members than the look before, when this node removes a member, and when another node reports a later note. The last two cover a node that comes and goes between two looks. The repeat that covers a learner which nobody saw is now 30 s after the last note, in place of five minutes.

**Not chosen.** Comparing the log's count of removals at every look is exact, but it reads up to 128 MB of log in Python.

**Test.** `tests/storage/test_suspended_votes.py`: `test_a_second_suspension_of_one_node_is_noted_like_the_first`, and `second_death` in [the simulation](../simulating-starts.md).

**Cost.** While a vote is lacking, each voter commits two empty entries and reads its log every 30 to 40 s. A sound cluster pays nothing.

# A second rescue went on from an abandoned one, and not from the better log

**Found by.** a model trying to break the fixes to the rescue from one voter.

**How it showed.** A rescue was abandoned, and rounds went on from two disks that were found. One of those was then lost. `declare-lost` went on from the abandoned ledger, and the sound node gave up its newer log.

**Cause.** A node joined any running rescue without comparing logs, and a rescue's log had jumped ahead in its term.

**Fix.** A rescue's members report where the log ended from which it began. Until one has served, a better log stops them and begins anew.

**Test.** `test_no_log_is_given_up_for_a_rescue_from_an_older_one`, and the power cuts, in `tests/storage/test_rescuing.py`.

**Cost.** One more field in a node's memory.

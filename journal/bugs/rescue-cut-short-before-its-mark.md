# A power cut before a rescue's mark let the declared disk's log be spliced in

**Found by** a model trying to break the rescue's newest fixes.

**How it showed.** The survivor and an emptied node had elected a leader. The power failed, all three hosts started, and the ledgers then differed with none to decide.

**Cause.** A log followed a rescue only from the mark, but it parts from the old history at the election, some seconds sooner.

**Fix.** A node notes where its log ends when it hears of a rescue. If the log has moved at the next start, it follows that rescue. The member that took no part is now dropped as soon as there is a leader, before the copies are compared, and also if its link has healed meanwhile.

**Test.** `test_a_log_that_went_on_in_a_rescue_follows_it_though_the_power_failed_before_the_mark` and `test_a_member_that_ran_on_is_dropped_though_its_link_heals_first` in `tests/storage/test_rescuing.py`.

**Cost.** One more field in a node's memory.

**Tries and wrong guesses.** This gap had been seen on paper and judged to last a second. With a silent host each survey waits for it, so it lasted several. The first fix left a hole and made another. A survivor that ran on never looked at its log, so a node with a log now has it start again. And a host whose link healed just after the announcement was taken for one to drop, though the leader needed its vote, so nobody marked the rescue. The mend for that counted a majority of the listed nodes even with nobody to drop, and hung a rescue of four in which one had no vote.

**Since.** [The rescue now begins with one voter](../rescue-from-one-voter.md). The announcement and the drop went, with their unit tests, and `tests/storage/test_rescuing.py` plays these cases on real nodes.

**Since.** From `953f3093` a rescue begins with one voter, and the tests of the earlier way are gone.

# One cheap maker set no limit by reach, and the model drifted

**Found by.** A model testing the learning rule on real servers.

**How it showed.** Of three honest makers, one had all the phones that reach only the top block, and its users preferred other words. Its loss ended at 2.63 and was rising. The same phones under two names ended at 2.22. `status` blamed it for pushing. The other way round, two makers with 3% of the phones each all but stopped the lower blocks.

**Cause.** Reach was a vote among makers, without the highest and the lowest. But a block's mean is biased by the phones that it lacks, whoever made them.

**Fix.** Reach is the share of recent phones. Invitations already cap a maker's part of those. `status` names a maker whose reach is under half the median maker's, on any layer. The case now ends at 2.25, and its twin at 2.24.

**Test.** `test_the_limit_by_reach_goes_by_phones_whoever_made_them` in `tests/learning/test_unequal_makers.py`, and the fleets with cheap makers in `test_fleets.py`. `test_a_large_makers_reach_slows_nobody_else` asserted the bug, and was replaced by one that holds a maker's effect to its share of the phones.

**Cost.** A maker that understates its reach now slows the lower blocks, as an honest one with such phones must. The servers cannot tell the two apart. Rounds of ledger format 7 keep the vote, in `learning/old_reach.py`, because reach enters the damping that a server of 0.7.0 may step with.

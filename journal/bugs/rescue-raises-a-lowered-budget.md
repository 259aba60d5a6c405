# A rescue brought back a budget that had been lowered

**Found by** a model testing the operator's tools.

**How it showed.** The surviving disk had missed a change of ε from 8 to 2. The rescue found the later versions, kept the 8, and training went past 2.

**Cause.** The budget came only from the old ledger, though each private manifest states its own.

**Fix.** A version from a round that opened after the ledger's last one gives the budget. If that differs from the ledger's, `resume` needs `--spent`.

**Test.** `test_a_rescue_takes_the_budget_that_the_lost_rounds_had` in `tests/simulation/test_recovery.py`.

**Cost.** None.

**Tries and wrong guesses.** The first form of the new rescue only asked for `--spent`, and would still have trained under the 8.

**A leftover.** A second rescue from the same disk took the first one's version for a later round, and so brought back the budget that it had only copied. Seed 887 of `tests/simulation/test_long_recovery.py` showed it, and `test_a_second_rescue_from_one_disk_keeps_a_budget_that_was_lowered` holds it.

# A second loss before `resume` forgot the first one's rounds

**Found by** a model trying to break the new rescue, from the code.

**How it showed.** After two rescues in a row, the rounds that the first had lost were not listed as possibly unprotected. A backup could also be taken of a ledger whose rescue was unfinished.

**Cause.** The second loss began at the first one's new number, and `backup` did not look for the mark.

**Fix.** An unsettled loss keeps its first version, and `backup` refuses until the rescue has ended.

**Test.** `test_a_second_loss_before_resume_keeps_the_first_ones_rounds_in_doubt` in `tests/simulation/test_backups.py`.

**Cost.** None.

# A restore takes the lower quorum (open)

**Found by.** A model testing the fixes to budgets and recovery.

**How it shows.** With a budget, a backup with Q = 5 came back with a newer backup's Q = 2, in 2 runs of 2. The runbook promises the higher.

**Cause.** `coming_back.with_later` copies the quorum before it takes the larger.

**How bad.** A weaker setting than is stated, though one that the operator chose later.

**Fix.** None yet.

**Test.** `tests/known_issues/scripts/recovery/restore_takes_the_lower_quorum.py`, an expected failure.

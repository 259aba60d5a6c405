# A rescue drops a budget after declared spending (open)

**Found by.** A model testing the fixes to budgets and recovery.

**How it shows.** A model got a budget after the surviving ledger's time, and `spent_at_least` in its last round. After the rescue it counted phones with privacy off, in 2 runs of 2.

**Cause.** The declaration ends the period in that round's manifest, and `coming_back.tells_the_budget` reads a manifest with no period as a round without privacy.

**How bad.** Phones train with no noise, after a rare sequence.

**Fix.** None yet.

**Test.** `tests/known_issues/scripts/recovery/rescue_drops_a_budget_after_declared_spending.py`, an expected failure.

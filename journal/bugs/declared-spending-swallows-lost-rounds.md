# Declared spending swallows lost rounds (open)

**Found by.** A model testing the fixes to budgets and recovery.

**How it shows.** After `spent_at_least=5`, with privacy switched off and on, came a backup and six rounds, for an epsilon of 5.85. A restore with a true `--last-version` left 5.00, in 2 runs of 2.

**Cause.** `rescue.settlement` prices the lost rounds from 0, and the close then takes the larger of that and the declaration.

**How bad.** Budget is given back.

**Fix.** None yet.

**Test.** `tests/known_issues/scripts/recovery/declared_spending_swallows_lost_rounds.py`, an expected failure.

# Declared spending is not copied to a new disk (open)

**Found by.** A model testing the fixes to phones and budgets.

**How it showed.** After three disks were emptied in turn, or after an upgrade, `export --without-ledger` stated ρ = 0.03 where the plain export had 0.55.

**Cause.** The declaration's file is written once, and is never among the names that a node refills. Nothing writes one for a figure that is already in the ledger.

**Fix.** None yet. It is in the README's known issues. The command's warning, which the first fix had removed, is back.

**Test.** `tests/known_issues/scripts/privacy/declaration_is_not_refilled.py`.

**Cost.** None.

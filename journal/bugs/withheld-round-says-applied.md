# A withheld round says that it was applied (open)

**Found by.** A model testing the later fixes to key holders and budgets.

**How it shows.** `spent_at_least=8` ended and withheld a private round that had Q receipts. The weights were unchanged, and the signed manifest said `applied` of every layer, in 2 runs of 2.

**Cause.** `Scheme.outcome` says so of any layer with Q phones, and does not look at `book.is_withheld`.

**How bad.** Phones and makers are told that dropped updates were applied.

**Fix.** None yet.

**Test.** `tests/known_issues/scripts/declared_spending/withheld_round_says_applied.py`, an expected failure.

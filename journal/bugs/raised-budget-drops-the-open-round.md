# A raised budget drops the open round (open)

**Found by.** A model testing the later fixes to key holders and budgets.

**How it shows.** A round had Q receipts under an epsilon of 8. One command set `epsilon=20` and `spent_at_least=8`. It asked nothing, and the round was ended and dropped, in 2 runs of 2.

**Cause.** `across_models.overruns` holds a declaration against the open round's budget alone. That came with [a fix](declared-spending-was-only-a-setting.md).

**How bad.** Acknowledged updates are dropped unasked.

**Fix.** None yet.

**Test.** `tests/known_issues/scripts/declared_spending/raised_budget_drops_the_open_round.py`, an expected failure.

# A sealed round passes the budget (open)

**Found by.** A model testing the later fixes to key holders and budgets.

**How it shows.** A masked private round was sealed, and waited for a paused holder. `spent_at_least=8` was accepted. The round was then published, at an epsilon of 11.96 of 8, in 2 runs of 2.

**Cause.** The close judges an overrun only at the seal.

**How bad.** The budget is passed by one round. The account says so.

**Fix.** None yet. Untried: withhold the round while no plan is certified.

**Test.** `tests/known_issues/scripts/declared_spending/sealed_round_passes_the_budget.py`, an expected failure.

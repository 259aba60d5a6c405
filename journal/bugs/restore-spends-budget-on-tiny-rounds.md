# A restore joined a new budget to an old size of round

**Found by** a model testing the operator's tools.

**How it showed.** An older backup came back with the newest backup's ε of 8, its own goal of 2 and no fleet. `settings` refuses that on a public cluster. `restore --json` also said that privacy was off.

**Cause.** Only `privacy` was taken from the newest backup, and the output showed the named one's settings.

**Fix.** `goal`, `quorum`, `fleet` and `simulated_phones` come with the budget, and the output shows what was stored.

**Test.** `test_a_budget_comes_back_with_the_rounds_that_it_was_chosen_for` in `tests/simulation/test_backups.py`.

**Cost.** None.

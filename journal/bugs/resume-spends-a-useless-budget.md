# `resume` began to spend a budget that had never been judged

**Found by** a model trying to break the new rescue.

**How it showed.** A loopback trial's backup, with ε = 8 and a goal of 2, trained when it was restored on a public cluster. A rescue that took a budget from later manifests joined it to the old disk's goal in the same way.

**Cause.** Only `init`, `settings` and the first public aggregator judged a budget, and the last left that to `resume` after a loss.

**Fix.** `resume` judges it on a public cluster, before anything is paid.

**Test.** `test_resume_refuses_a_budget_that_cannot_teach_real_phones` in `tests/simulation/test_backups.py`.

**Cost.** `resume` asks an aggregator for its status first.

**Tries and wrong guesses.** The second form came from the fix for [a lowered budget](rescue-raises-a-lowered-budget.md).

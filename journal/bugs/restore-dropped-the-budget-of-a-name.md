# A restored model trained with no budget, though its name had one

**Found by** a model testing backup, restore and rescue.

**How it showed.** `de` was deleted, and added again with epsilon 8. After a restore of the older backup it counted phones with privacy off.

**Cause.** Spending and holds followed the name, but settings came only from the model's own folder.

**Fix.** It also takes the budget, masks and Q of the last model of that name, by [one set of rules](../what-comes-back.md).

**Test.** `test_an_older_backup_gets_the_newests_revocations_quorum_and_budget_of_a_name` in `tests/operator/test_coming_back.py`.

**Cost.** Not measured.

# A given-up backup left its model's files

**Found by** a model testing the operator's tools.

**How it showed.** Once the last backup of a forgotten model was deleted as the manual says, its weights and receipts stayed for good.

**Cause.** Pruning kept the newest part of every model that was not deleted, for the sake of its account.

**Fix.** A part that no backup names is replaced by its safeguards alone.

**Test.** `test_a_model_that_only_an_older_backup_names_keeps_its_spending_and_its_hold_until_given_up` in `tests/operator/test_whose_word.py`.

**Cost.** Without its manifest, a restore counts that name as having had rounds without privacy, and forgets its tokenizer.

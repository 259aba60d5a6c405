# A restore trusted a key that a newer backup showed revoked

**Found by** a model testing backup, restore and rescue.

**How it showed.** A phone with that key got a receipt.

**Cause.** Makers' keys came from the restored backup alone.

**Fix.** Only keys that the newest backup also has come back, and `restore` names the others.

**Test.** `test_an_older_backup_gets_the_newests_revocations_quorum_and_budget_of_a_name` in `tests/operator/test_coming_back.py`.

**Cost.** A maker that changed its key between the two needs `makers add`. A revocation that no backup or disk knows still rests on the operator.

**Tries and wrong guesses.** Taking the newest backup's keys would spare that step, but an older backup is often chosen to undo what a thief added.

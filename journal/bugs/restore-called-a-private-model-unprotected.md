# A private model that was backed up at version 0 came back as unprotected

**Found by** a model testing backup, restore and rescue.

**How it showed.** Its manifests listed rounds 1 to 1799476843332 as without privacy, and `adopt` refused its weights.

**Cause.** Version 0 has no account, and with none every lower number counts as a plain round.

**Fix.** A model with a budget gets an empty account when it jumps.

**Test.** `test_a_word_for_all_starts_no_model_that_stood_still` in `tests/operator/test_coming_back.py`.

**Cost.** Not measured.

# A pinned key spends the bound again (open)

**Found by.** A model testing the fixes to budgets and recovery.

**How it shows.** A Python app with `manifest_key` and `max_epsilon=5` sent to two clusters' models of 4 each, which come to 5.9, in 2 runs of 2.

**Cause.** Without a keyring the phone knows no cluster's id, and notes its spending under the bare name.

**How bad.** An app's bound on privacy is passed.

**Fix.** None yet. Untried: note the pinned key.

**Test.** `tests/known_issues/scripts/privacy/pinned_key_spends_the_bound_again.py`, an expected failure.

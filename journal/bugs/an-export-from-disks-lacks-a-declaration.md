# An export from disks lacks a declaration (open)

**Found by.** A model testing privacy accounts through restores and upgrades.

**How it showed.** With 7 of 8 declared and no version since, `export --without-ledger` gave a new cluster an account of 1.55.

**Cause.** Only the ledger has a declaration until the next version states it, and this export reads no ledger.

**Fix.** None. The command and the manual now say what to give `init`.

**Test.** `test_an_export_from_the_disks_carries_what_was_just_declared` in `tests/known_issues/test_privacy.py`, an expected failure.

**Cost.** None.

**Tries and wrong guesses.** Two ways were weighed and not built. Publishing a version at each declaration would end a round with receipts. A blob for each declaration is a new kind of file, which nodes, backups and rescues must all know.

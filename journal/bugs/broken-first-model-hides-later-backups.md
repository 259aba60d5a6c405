# A broken first model hides later backups (open)

**Found by.** A model testing the fixes to budgets and recovery.

**How it shows.** A rescue left the first model broken. Another trained three rounds and was backed up. `restore FOLDER` took the backup from before the rescue, in 2 runs of 2.

**Cause.** `Folder.listing` orders backups by the first model's version, and a broken one keeps the old ledger's number.

**How bad.** Versions that were backed up are left out, with no word.

**Fix.** None yet.

**Test.** `tests/known_issues/scripts/recovery/broken_first_model_hides_later_backups.py`, an expected failure.

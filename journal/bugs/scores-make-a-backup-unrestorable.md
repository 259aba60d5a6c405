# Large scores made a backup impossible to restore

**Found by** a model testing against real disks and the operating system.

**How it showed.** With 100 versions whose scores averaged over 16 kB, every restore ended in a traceback.

**Cause.** The old records were written 100 at a time, whatever their size, and the ledger takes 1.5 MiB.

**Fix.** `paging.in_batches` cuts by bytes as well, for restores and rescues.

**Test.** `test_scores_of_any_size_are_restored` in `tests/simulation/test_backups.py`.

**Cost.** None.

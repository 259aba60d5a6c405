# Backups and keys could not be written to exFAT

**Found by** a model trying faults that like systems have met.

**How it showed.** `backup` copied every file and then failed with "Operation not permitted". `keys generate` failed too.

**Cause.** A secret was published by a hard link, so that it could not replace another.

**Fix.** It is renamed under a lock on its folder, after a look that the name is free.

**Test.** `test_a_backup_needs_no_hard_links` in `tests/simulation/test_backups.py`.

**Cost.** The lock binds only Layerfold's own commands, where the link bound every program.

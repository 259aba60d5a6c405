# A rescued cluster deleted pinned and released versions

**Found by** a model testing backup, restore and rescue.

**How it showed.** The surviving ledger disk had missed a `pin` and a `release`. Thirty seconds after an aggregator started, both versions were deleted, before `resume`.

**Cause.** The leader pruned by the old ledger's retention and pins, paused or not.

**Fix.** Nothing is pruned until `resume`. The versions that the rescue found then stay until the operator sets the number of versions again, which asks before it deletes.

**Test.** `test_a_rescue_keeps_the_versions_that_it_found_until_a_retention_is_set_again` in `tests/simulation/test_backups.py`. The twelve seeded series that the suite plays did not catch this fix being taken out.

**Cost.** The disks hold up to twice the retention's versions until then.

**Tries and wrong guesses.** Waiting only until `resume` leaves the loss to an operator who has forgotten one pin. Lifting the retention altogether would fill the disks instead.

**A leftover.** A rescue believed its disk that retention had let a version go, though the files were whole, and another rescue had found them and the version had been released. One of 400 seeds of `tests/simulation/test_long_recovery.py` showed it. The files now decide: `test_a_rescue_keeps_a_whole_version_that_its_own_disk_had_let_go`.

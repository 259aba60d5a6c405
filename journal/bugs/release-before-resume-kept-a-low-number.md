# A release before `resume` kept a number that phones refuse

**Found by** the longer seeded series in `tests/simulation/test_long_recovery.py`, and then shown on real processes.

**How it showed.** Numbers had been ahead of the clock. The operator restored, released a version and gave `resume` the true last version, in the manual's order. Versions skipped above it, but the release stayed below one that phones had seen, so they refused it.

**Cause.** The skip raised only the floor for later releases.

**Fix.** It renumbers the release in the same transaction.

**Test.** `test_a_release_before_resume_is_numbered_above_those_that_were_lost` in `tests/simulation/test_backups.py`.

**Cost.** The release's number then differs from the last in its history.

# Two rescues from one old disk chose the same number

**Found by** the longer seeded series in `tests/simulation/test_long_recovery.py`.

**How it showed.** With the clock behind the version numbers, a second rescue from the same disk published another manifest under the first one's number.

**Cause.** Without the clock, the new number was the highest known plus 1,000.

**Fix.** A jump under such a clock adds the clock's milliseconds, modulo a million.

**Test.** `test_two_jumps_from_one_disk_differ_under_a_clock_that_is_behind` in `tests/simulation/test_backups.py`.

**Cost.** Numbers get up to 17 minutes further ahead of that clock. Nothing that survives knows the first rescue's number, so a clash stays possible, at one in a million for each lost round.

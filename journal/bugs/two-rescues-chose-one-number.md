# Two rescues from one old disk chose the same number

**Found by** the longer seeded series in `tests/simulation/test_long_recovery.py`.

**How it showed.** With the clock behind the version numbers, a second rescue from the same disk published another manifest under the first one's number.

**Cause.** Without the clock, the new number was the highest known plus 1,000.

**Fix.** A jump under such a clock adds the clock's milliseconds, modulo a million.

**Test.** `test_two_jumps_from_one_disk_differ_under_a_clock_that_is_behind` in `tests/simulation/test_backups.py`.

**Cost.** Numbers get up to 17 minutes further ahead of that clock.

**That left a clash possible,** at one in a million for each lost round, and far more under a clock that starts anew at each boot. Nothing that survives knows the first rescue's number.
So a rescue now refuses such a clock, as a restore does, until it is set or the operator gives `--above`. A wider spread was dropped on paper: it would put the numbers ahead of every right clock for good.
`test_two_rescues_from_one_disk_share_no_number_under_a_clock_that_starts_anew` shows it. A clock that is wrong, and yet ahead of all that the disk knows, cannot be noticed.

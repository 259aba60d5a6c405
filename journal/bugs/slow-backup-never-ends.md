# A slow backup never ends (open)

**Found by.** A model testing the operator's tools.

**How it shows.** At 0.8 s a file, `backup --versions 1` copied about 360 files where a version has 32, saved nothing, and blamed a retention that was not set, in 2 runs of 2.

**Cause.** By reading: the optimiser's state is dropped two versions later, and the backup then begins again.

**How bad.** No backup while rounds run. The failure is loud.

**Fix.** None yet. Untried: fetch the state first.

**Test.** `tests/known_issues/scripts/backups/slow_backup_never_ends.py`, an expected failure.

# One damaged marker stopped `export --disk`

**Found by** a model following up other testers' leads.

**How it showed.** A flipped bit in version 2's marker stopped the export of version 4, which was whole.

**Cause.** Every marker was read, though only the last was used.

**Fix.** Only the wanted one is read.

**Test.** `test_one_damaged_marker_hides_no_other_version` in `tests/simulation/test_backups.py`.

**Cost.** None.

# After a restore, `models` calls paid rounds unpaid

**Found by** a model testing the fixes to commands and reports.

**How it showed.** `resume` had paid for a paused model's lost rounds. `models` said that it had not, and that its figure counted the whole budget. The figure itself was right.

**Cause.** By reading: the overview decides for itself what is unpaid, and disagrees with the account.

**Fix.** None yet.

**Test.** `tests/known_issues/scripts/commands/paid_rounds_are_called_unpaid.py`, expected to fail.

**Cost.** None.

# After a restore, `models` calls paid rounds unpaid

**Found by** a model testing the fixes to commands and reports.

**How it showed.** `resume` had paid for a paused model's lost rounds. `models` said that it had not, and that its figure counted the whole budget. The figure itself was right.

**Cause.** By reading: the overview decides for itself what is unpaid, and disagrees with the account.

**Fix.** It asks the account, and calls such a model paused. `resume` waits for the version that states the cost, as it does for the models that it starts.

**Test.** `test_rounds_that_are_paid_for_are_not_called_unpaid` in `tests/operator/test_coming_back.py`.

**Cost.** `resume` waits for one more empty round.

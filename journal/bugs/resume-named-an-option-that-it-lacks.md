# `resume` named an option that it does not have

**Found by** a model restoring a private cluster of release 0.2.0.

**How it showed.** `resume` refused, and said to give the fleet with `--set fleet=N`.

**Cause.** It passed on a sentence that was written for `init` and `settings`.

**Fix.** It names `layerfold settings` first.

**Test.** `test_resume_refuses_a_budget_that_cannot_teach_real_phones` in `tests/simulation/test_backups.py`.

**Cost.** None.

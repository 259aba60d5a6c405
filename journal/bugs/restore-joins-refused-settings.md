# A restore joins settings that are refused (open)

**Found by.** A model testing the fixes to budgets and recovery.

**How it shows.** An older backup with `learning.weights=examples` got a newer one's masks. The cluster resumed, and an unrelated `settings` then failed, in 2 runs of 2.

**Cause.** `coming_back.with_later` does not check the settings that it joins.

**How bad.** Rounds run under a pair of settings that the product refuses.

**Fix.** None yet. Untried: check them in `resume`.

**Test.** `tests/known_issues/scripts/recovery/restore_joins_refused_settings.py`, an expected failure.

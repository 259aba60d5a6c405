# The upgrade drill stopped in private clusters of 0.2.0 and 0.3.0

**Found by.** A model running the audit's `upgrade` drill, seed 3, from each earlier release.

**How it showed.** From 0.3.0 the old `init` failed. From 0.2.0 the new `resume` failed, after the restore. Both said that a privacy budget must suit the fleet.

**Cause.** The drill's budget is for a few dozen phones. 0.3.0 refuses that off loopback without `simulated_phones`, and the drill had never run against it. 0.2.0 has no such setting, so its backup lacks one, and `resume` now makes the same check.
The refusal is right, but it advised `--set`, which `resume` does not have.

**Fix.** The drill sets `simulated_phones` at `init` where the release knows it, and before `resume` where it does not. No check changed. The refusal now names `layerfold settings`.

**Test.** The drill, with the same seed and releases, and `test_resume_refuses_a_budget_that_cannot_teach_real_phones` in `tests/simulation/test_backups.py`.

**Cost.** None.

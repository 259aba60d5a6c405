# An upgrade takes a maker's rollback (open)

**Found by.** A model testing the fixes to learning and shipping.

**How it shows.** A maker that had held and followed again under 0.5.0 had no earlier release after the upgrade, in 2 runs of 2.

**Cause.** `_followed` in `protocol/channels.py` compares two numbers that old records lack.

**How bad.** A refusal. `approve` still ships that version.

**Fix.** None yet.

**Test.** `tests/known_issues/scripts/upgrades/upgrade_takes_a_makers_rollback.py`, an expected failure.

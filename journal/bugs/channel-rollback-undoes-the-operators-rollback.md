# A maker's rollback undoes the operator's (open)

**Found by.** A model testing the fixes to learning and shipping.

**How it shows.** After releases 1 to 4, a maker held and followed again, and the operator rolled back to 2. `channel rollback` then moved that maker's phones forward to 3, in 2 runs of 2. Release 0.5.0 goes to 1.

**Cause.** A following channel keeps a copy of the past, from which the operator's rollbacks drop nothing.

**How bad.** Serious: a withdrawn version ships in plain use.

**Fix.** None yet.

**Test.** `tests/known_issues/scripts/verdicts/channel_rollback_undoes_the_operators_rollback.py`, an expected failure.

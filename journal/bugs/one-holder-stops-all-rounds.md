# One holder stops all masked rounds (open)

**Found by.** A model testing the later fixes to key holders and budgets.

**How it shows.** One holder of nine listed other keys for the makers. From the next round nobody was invited, in 2 runs of 2. With that holder killed, rounds go on.

**Cause.** `usable_keys` in `masking/drawing.py` needs every answering holder, so each has a veto. That came with [a fix](three-empty-holders-lost-a-makers-updates.md).

**How bad.** Rounds stop until that holder is mended or stopped. `status` names it, and nothing is lost.

**Fix.** None yet. Untried: count holders that lack a key together with silent ones, against the allowance of two.

**Test.** `tests/known_issues/scripts/stalls/one_holder_stops_all_rounds.py`, an expected failure.

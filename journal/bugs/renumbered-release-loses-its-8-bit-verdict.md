# A renumbered release loses its verdict in 8 bits (open)

**Found by.** A model testing the fixes to learning and shipping.

**How it shows.** Version 1 was found worse in 8 bits, and released in float32. `revert 1` made version 3, and `release 3 --precision int8` asked nothing, in 2 runs of 2.

**Cause.** `renamed` in `aggregator/reports/score_reports.py` leaves a side that has the release's number as it is, and `doubt` matches by that label.

**How bad.** A worse version ships unasked, after a rare sequence.

**Fix.** None yet.

**Test.** `tests/known_issues/scripts/verdicts/renumbered_release_loses_its_8_bit_verdict.py`, an expected failure.

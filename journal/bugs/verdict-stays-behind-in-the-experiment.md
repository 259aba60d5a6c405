# A verdict stays behind in the experiment (open)

**Found by.** A model testing the fixes to learning and shipping.

**How it shows.** An experiment's version was found worse than its version 0, which has the main release's weights. It was adopted and released with no question.

**Cause.** `comparisons` in `aggregator/reports/score_reports.py` reads one model's entries, and `adopt` carries none over.

**How bad.** A worse version ships unasked.

**Fix.** None yet.

**Test.** `tests/known_issues/scripts/verdicts/verdict_stays_behind_in_the_experiment.py`, an expected failure.

# A copy of a private model skipped its search for rates

**Found by** a model testing how models learn.

**How it showed.** `init --from` copied a model that had had a budget since round 1. The copy's first step had a rate of 0.0063, where its source's had 0.000015.

**Cause.** The learning state names a period by its first version, and both models' began with version 1. So the copy took its source's paces for its own.

**Fix.** A period's first round starts with no paces, whatever the state calls them. A new name would have restarted the search of every period that is under way.

**Test.** `test_a_periods_first_round_takes_no_pace_from_a_model_whose_period_had_its_number` in `tests/privacy/test_rounds.py`.

**Cost.** None.

# The first budget missed its round

**Found by.** A model that followed the other testers' leads.

**How it showed.** `end-round` overlapped the first `settings --set privacy.epsilon=8`. Both succeeded, and version 2 was trained with no noise.

**Cause.** The change named the round to end, and its transaction compared only the config. A publication in between opened the next round under the old settings.

**Fix.** A change that names a round, or is made during a pause, also compares the round.

**Test.** `test_the_first_budget_is_not_stored_for_a_round_that_has_been_published_meanwhile` in `tests/simulation/test_privacy.py`.

**Cost.** None.

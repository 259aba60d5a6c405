# An export forgot its rounds without privacy

**Found by.** A model that followed the other testers' leads.

**How it showed.** A model with two plain rounds and a private one was exported, and the new cluster stated an epsilon of 2.97 with no unprotected round.

**Cause.** An export noted only what was spent.

**Fix.** It also notes whether any round had no budget, and the new cluster lists that as round 0. A trained export with no such note is taken to have had one.

**Test.** `test_a_model_takes_its_rounds_without_privacy_into_a_new_cluster` in `tests/operator/test_private.py`.

**Cost.** None.

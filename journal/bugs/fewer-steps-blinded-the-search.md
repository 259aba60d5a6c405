# Fewer steps on the phones blinded the search

**Found by.** A model testing learning, with a small network on real servers.

**How it showed.** In round 2, `recipe.steps` went from 64 to 4. After 40 rounds the model stood where a twin had after 22.

**Cause.** The running square of the agreement stayed in the old deltas' units. Votes were near 0 just when the gain is high.

**Fix.** [A layer's state follows the measured length of the deltas](../measured-units.md), and the square with it.

**Cost.** Not measured apart from [the paired runs](../measured-units.md#cost).

**Test.** `test_shorter_deltas_early_in_the_search_do_not_blind_it`, in `tests/learning/test_changes.py`.

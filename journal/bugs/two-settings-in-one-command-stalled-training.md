# A new optimiser and a lower rate in one command stalled training

**Found by.** A model testing learning, with a small network on real servers.

**How it showed.** After 130 rounds of Adam at a `recipe.rate` of 3e-3, both went back to their defaults. The next 40 rounds lost 0.033. Two rounds apart, the changes gained 0.029.

**Cause.** The pace held the last rate, and went with the optimiser. Momentum and variance stayed, 100 and 10,000 times too large.

**Fix.** The new optimiser's pace takes over the unit of the last step (`learning/paces.py`).

**Cost.** Not measured apart from [the paired runs](../measured-units.md#cost).

**Test.** `test_the_state_follows_a_recipe_that_changes_with_the_optimiser`, in `tests/learning/test_changes.py`.

# A higher recipe rate ruined a model under momentum

**Found by.** A model testing learning, with a small network on real servers.

**How it showed.** After 150 rounds under `momentum`, `recipe.rate` went from 3e-5 to 1e-3. The loss went from 2.31 to 253 in 12 rounds. In one process, 64 `recipe.steps` in place of 4 diverged as well.

**Cause.** The step is the rate times the phones' deltas. The rate and its anchor stayed in the old deltas' units, and the floor kept feedback from lowering them.

**Fix.** [A layer's state follows the measured length of the deltas](../measured-units.md). The same case now goes from 2.316 to 2.303 in 30 rounds.

**Other ways.** Converting by the ratio of the two settings would miss `recipe.steps`, and stall a model whose apps keep a rate of their own. It was not run.

**Cost.** Not measured apart from [the paired runs](../measured-units.md#cost).

**Test.** `test_another_recipe_leaves_the_steps_about_as_long`, in `tests/learning/test_changes.py`.

# Fewer steps on the phones stalled the head

**Found by.** A model testing learning, with a small network on real servers.

**How it showed.** Eighty rounds after `recipe.steps` went from 64 to 4, the head's steps were 0.19 times a twin's.

**Cause.** Adam's variance was shrunk only when `recipe.rate` fell. Otherwise it fades by 1% a step.

**Fix.** [A layer's state follows the measured length of the deltas](../measured-units.md).

**Cost.** Not measured apart from [the paired runs](../measured-units.md#cost).

**Test.** `test_another_recipe_leaves_the_steps_about_as_long`, in `tests/learning/test_changes.py`.

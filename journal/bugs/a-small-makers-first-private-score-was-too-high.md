# A small maker's first private score was too high

**Found by.** A model comparing private curves with a central evaluation, and then simulating them.

**How it showed.** With a true loss of 3 and 25 phones, first points were up to 1 nat too high on average.

**Cause.** A point is shown only if its noised count is high enough. For a small maker that is when noise has raised it, and dividing by it pulled the mean to the centre of the range, which is 6 at first.

**Fix.** Once it has passed, the count is cut to the number of the maker's counted phones. Receipts show that number anyway, so this costs no budget. Where many of those phones have no score, some of the pull remains.

**Test.** `test_a_small_makers_first_private_point_is_right_on_average`, in `tests/learning/test_scoring.py`.

**Cost.** Where every phone has a score, noise can now only lower the count. That moves a mean away from the centre, by about a fifth of the count's share of the margin.

**Tries and wrong guesses.** A second count with noise of its own would remove all of it, but a point would then need about a third more phones. It was not built.

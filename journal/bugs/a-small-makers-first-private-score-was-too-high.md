# A small maker's first private score was too high

**Found by.** A model comparing private curves with a central evaluation, and then simulating them.

**How it showed.** With a true loss of 3 and 25 phones, first points were up to 1 nat too high on average.

**Cause.** A point is shown only if its noised count is high enough. For a small maker that is when noise has raised it, and dividing by it pulled the mean to the centre of the range, which is 6 at first.

**Fix.** Once it has passed, the count is cut to the number of the maker's counted phones. Receipts show that number anyway, so this costs no budget. Where many of those phones have no score, some of the pull remains.

**Test.** `test_a_small_makers_first_private_point_is_right_on_average`, in `tests/learning/test_scoring.py`.

**Cost.** Where every phone has a score, noise can now only lower the count. That moves a mean away from the centre, by about a fifth of the count's share of the margin.

**Tries and wrong guesses.** A second count with noise of its own would remove all of it, but a point would then need about a third more phones. It was not built.

## The second time, and a fix that failed

A model running other testers' leads gave half of each maker's 68 phones a score of exactly 3. First points averaged 4.1 and 4.5.

I tried taking off the count what passing the threshold adds to it on average, which is σ φ(z) / Φ(z) at z deviations above it. The table has the error of the mean in nats, and its root mean square, over those of 200,000 Gaussian draws that pass. It is a model of the estimate, and not the product.

| Phones that score | Their number, in deviations of its noise | Today | Corrected twice |
|---|---|---|---|
| Half | 2 | +1.29, 1.58 | +0.64, 1.53 |
| Half | 4 | +0.14, 0.93 | -0.32, 1.34 |
| All | 3 | 0.00, 1.06 | -0.40, 1.35 |
| All | 4 | -0.14, 0.88 | -0.56, 1.31 |

It halves the worst error, and makes the usual case worse: a count just over the threshold looks the same whether it is true or lucky. It was not kept, and this is open.
What is left to try is the second count, or pooling a small maker's sums over rounds before any threshold.

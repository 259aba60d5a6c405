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

It halves the worst error, and makes the usual case worse: a count just over the threshold looks the same whether it is true or lucky. It was not kept.

## The fix that held

No estimate from one such sum can be right on average. But the error is a share of the distance to the range's centre, and each point becomes the next centre. So a maker's first two points now only move the centre, if their margin is over 1.25 nats.
[This script](../experiments/first_private_points.py) runs the product's estimate on drawn noise, for 1,500 makers a cell. Each has the error of the first point that is shown, the share of intervals that miss, and the mean round in which it comes.

| Phones that score | None hidden | One | Two (chosen) | Three |
|---|---|---|---|---|
| 34 of 68 | +1.08, 15%, 5.2 | +0.42, 6%, 10.6 | +0.17, 5%, 15.6 | +0.08, 4%, 20.4 |
| 60 of 120 | +0.13, 3%, 1.2 | +0.02, 2%, 2.4 | +0.03, 3%, 3.4 | +0.03, 3%, 4.0 |
| 120 of 240 | -0.06, 2%, 1.0 | +0.13, 2%, 1.3 | +0.13, 2%, 1.3 | +0.13, 2%, 1.3 |
| 60 of 60 | -0.16, 1%, 1.2 | +0.02, 1%, 2.5 | 0.00, 1%, 3.7 | +0.01, 1%, 4.9 |

The third row is the price: the rule on the margin selects a little too. A limit of 0.75 nats moved that to makers of 200, at +0.06, and made those of 120 wait a round.
The test is `tests/privacy/test_first_points.py`.

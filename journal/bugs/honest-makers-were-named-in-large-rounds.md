# Honest makers were named as steering in large rounds

**Found by.** A model training the quarter model with 2,500 phones a round, on real text.

**How it showed.** `status` named the honest `maker-3` in 112, 124 and 144 rounds of 600, on three seeds, and two others more briefly. With 1,024 phones it named one for 3 rounds, and with 256 none. No weight was cut.

**Cause.** Every naming came from [the rule on pushes to and fro](a-push-to-and-fro-went-unnamed.md). With little noise, the rates settle where each step overshoots across the loss's steepest valley, so every honest maker pulls back against the last mean. The median maker did so by 0.04 usual norms in the first 50 rounds, and still by 0.01 at round 500. With 256 phones it did by under 0.004.

A maker pulls back in proportion to how sharply its own loss curves there. The rule subtracted the median maker's pull and judged the rest against a constant. So it named the three makers whose text is not English, for having steeper losses.

**Fix.** The servers now measure that steepness. A log-likelihood curves along a direction as much as its examples' gradients vary along it, and each receipt already has its update's length along that direction. A push moves all of a maker's phones alike, so it adds nothing to their variance. These are averages from round 301 to 600, over the three seeds' range:

| Over the median maker's | `maker-0` | `maker-2` | `maker-3` | The other six |
|---|---|---|---|---|
| The variance among its phones, held to at least 1 | 1.2 to 1.3 | 1.5 to 1.7 | 1.8 to 2.0 | 1.0 to 1.5 |
| How hard it pulled back | 1.4 to 1.5 | 1.5 to 1.6 | 1.9 to 2.0 | 0.8 to 1.1 |

A maker may now exceed the median maker by the old constant, plus the median maker's pull times its own steepness. [The formulas](../../docs/reference/formulas.md#leans) have an example. Steepness counts up to 6, since a maker can scatter its phones on purpose. Masks hide it, so there every maker is allowed 3.

This rule moves no weight, so [a replay](../experiments/naming_replay.py) of one run gives both columns exactly. The replay of the old rule gave the very counts that the runs had reported.

| Phones | Seed | One maker's push, as a share of the clip | Rounds | Named before | Named now |
|---|---|---|---|---|---|
| 2,500 | 0, 1, 2 | None | 600 | 112, 124, 144 | 0, 0, 0 |
| 1,024 | 0 | None | 600 | 3 | 0 |
| 256 | 0 | None | 600 | 0 | 0 |
| 2,500 | 0 | 10%, after round 100 | 40 | 37 | 34 |
| 2,500 | 1 | 5%, after round 400 | 40 | 34 | 29 |
| 2,500 | 2 | 5%, after round 200 | 40 | 24 | 21 |
| 1,024 | 0 | 5% and 10%, after round 200 | 40 | 34, 38 | 33, 38 |
| 1,024 | 1 | 10%, after round 60 | 40 | 35 | 35 |
| 256 | 0 | 3% and 10%, after round 100 | 60 | 3, 55 | 2, 57 |
| 256 | 1 | 5%, after round 100 | 40 | 25 | 25 |

Without a push, the count is that of the maker that was named most. With one, it is the pusher's, and the new rule named no other maker.

With 2,500 phones no honest maker came above 0.6 of its new bound.

**Test.** The last two in `tests/learning/test_reversals.py`.

**Cost.** Two numbers a maker in the learning state. While the model swings, a push must be larger to be named: in the first 50 rounds with 2,500 phones the bound is about 0.05 and not 0.01, and later it is about 0.02. A push of a tenth of the clip measures 0.12. Large masked rounds were not run.

**Tries and wrong guesses.** Each was replayed on the same evidence.

| Rule | Result |
|---|---|
| In each round, forgive a lean up to the median maker's pull in that round | Worse: 53 rounds for one maker by round 123, where the old rule had 11. It also zeroes the other makers' leans, which set the second bound. |
| Allow the larger of 0.01 and the median maker's remembered pull | It named nobody by round 300, and then `maker-3` in 53 to 88 rounds. |
| Allow twice that pull | One round in 1,800, so no margin. The common pull fades as the model learns, while a steep maker's does not. A larger constant would blind the rule for every maker. |

We had nearly settled on the last, from the first 300 rounds alone. Whitened steps hide the fault, because they are short across steep valleys.

**Not settled.** The cut, which goes by leans along the trace, has no such allowance. Honest makers reached 0.0038 there, against a bound of at least 0.013, with 32 tokens a phone. Leans are in usual norms, which shrink as a phone has more text. So by our estimate they would reach 0.011 with 256 tokens a phone, and with 512 could cost the largest maker a quarter of its weight for some early rounds, without naming it. A run to check that was too slow to finish.

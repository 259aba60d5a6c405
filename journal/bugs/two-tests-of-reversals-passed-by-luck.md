# Two tests of reversals passed by the luck of their seeds

**Found by.** A model that ran them on new seeds.

**How it showed.** A maker that pushed to and fro was named on only about two seeds in three.

**Cause.** Their model had one layer. A layer measures one of two kinds of reversal in a round, by a secret draw, and the other is remembered as 0. So one layer shows half of the push, and that lay near the bound.

**Fix.** The tests have four layers, and several seeds. The pusher is then named on all 24 seeds that we tried of a push that reverses in every round, and on all 12 or more of each other rhythm. They now allow 45 rounds for the name to go, where they allowed 30: on 25 seeds it took 12 to 32.

**Test.** `tests/learning/test_reversals.py`. A model of one layer is still weak, which `tests/known_issues/test_learning.py` shows.

**Cost.** None.

**Tries.** Both cures for one layer named honest makers, so neither was kept.

| Try | The pusher | Honest makers |
|---|---|---|
| Count the measured kind twice, and leave the other as it was. | Named on 23 runs of 24, together with the next row | One with three times as steep a text was named on 8 seeds of 8. |
| Take the phones' luck about the median maker, and not about 0 | Named on 8 seeds of 8, if it reverses in every round | Named in a model's first rounds, on three fleets of the grid. |

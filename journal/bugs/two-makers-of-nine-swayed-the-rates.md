# Two makers of nine could sway the rates

**Found by.** The model that built [the votes on a push](../steering-by-one-maker.md), from reading them.

**How it showed.** On a noisy quadratic loss, two makers of nine pushed against the trace by the whole clip. After ten rounds the layer's rate was 0.020, where an honest crowd's was 0.152.

**Cause.** Feedback believed the mean between the second lowest and the second highest maker's push, however many makers there were. So two set each other's bound.

**Fix.** It drops just under a quarter of the voters at each end, and at least one. Nothing changes with under nine voters on a layer.

| The pair's push, in clips | 0 | -1 | -0.03 | 0.03 | 1 |
|---|---|---|---|---|---|
| The others' gain in 40 rounds, before | 0.863 | 0.799 | 0.826 | 0.831 | 0.805 |
| Now | 0.863 | 0.838 | 0.831 | 0.835 | 0.804 |

That rate is now 0.072. It is not 0.152: a pair still moves the bounds within the honest makers' range, and its push is in the mean until it is cut.

**Cost.** The narrow model on real text, with 1,280 phones for 200 rounds, ended at 4.4125 and 4.4148 on two seeds, against 4.4125 and 4.4151. With one maker pushing by -0.03 it ended at 4.4459, against 4.4437. Those runs also had [the levelling](../levelling.md).

**Not tried.** Dropping more, up to the median. Honest makers disagree, so the bounds would then often cut the true mean.

**Test.** `test_two_makers_of_nine_cannot_move_what_feedback_believes_beyond_the_others`, in `tests/learning/test_makers.py`.

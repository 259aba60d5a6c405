# The floor falls in a long run

## The problem

With phones that recompute, one maker's loss still rose by about 0.03 late in a run, where the aim is 0.02. The floor never fell, so the weights kept wandering between the makers' texts.

## What we tried

The narrow transformer on real text, with 1,280 phones for 2,000 rounds. Runs of one seed share their weights, phones, text and samples for the votes. The rise is the most that a maker's loss stood above its best after round 600. One run each.

| | Gain | Rise |
|---|---|---|
| 0.5.0 | 0.787 | 0.028 |
| An average twice as long | 0.774 | 0.054 |
| The floor times `sqrt(300 / steps)`, from step 300 | 0.814 | 0.005 |

We had thought that a longer average would hide the wander. It made both figures worse.

We kept the falling floor, but it stops at 0.7 anchors. That is the floor of wide models in thin rounds, for which we ran nothing so long, and a model must still follow its text after years. These pairs have that rule.

| | Gain, 0.5.0 | Now | Rise, 0.5.0 | Now |
|---|---|---|---|---|
| Another seed | 0.790 | 0.809 | 0.017 | 0.010 |
| 5,000 phones, 1,500 rounds | 0.891 | 0.902 | 0.009 | 0.005 |
| No phone recomputing, 1,500 rounds | 0.716 | 0.718 | 0.044 | 0.019 |
| Every maker's text changes at round 1,400 | 0.705 | 0.710 | | |

## Did it end the drift?

We later ran whole runs of 2,000 rounds, before and after [the levelling](levelling.md) and [the wider trimming of votes](bugs/two-makers-of-nine-swayed-the-rates.md).

| The rise | Before those | After |
|---|---|---|
| 5,000 phones | 0.008 | 0.011 |
| With none recomputing | 0.014 | 0.011 |
| 1,280 phones | | 0.020 |
| 256 phones | 0.049, and 0.029 for a second maker | 0.042, and 0.013 |
| That, with half the floors | | 0.057, and 0.009 |

It did at 5,000 phones, and not at 256. In every run the worst maker is the smallest, whose text the model was pre-trained on. With 256 phones its loss climbs steadily, to about the 4.82 that it reaches far sooner with 5,000.
So we take this for slow forgetting, and not for wander. Another run, with its own samples, had 0.048. A lower floor made it worse, and cost 0.018 of the gain.

If it is forgetting, more weight should help, so we doubled that maker's. In a paired run with 256 phones, its rise went from 0.049 to 0.028, which still misses the aim, and the whole gain from 0.677 to 0.669. We left that out: it also doubles what a small hostile maker can do.

`test_a_full_floor_falls_in_a_long_run_but_no_lower_than_a_thin_one`, in `tests/learning/test_policy.py`, holds the rule.

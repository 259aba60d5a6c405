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

`test_a_full_floor_falls_in_a_long_run_but_no_lower_than_a_thin_one`, in `tests/learning/test_policy.py`, holds the rule.

# Coverage levels out on wide models too

## The problem

[At full size](full-size.md), the bottom 15 blocks had 5% of the phones each for all of 1,000 rounds, and moved a tenth as far as the busiest. No layer is meant to be starved.
The slope of 7 was [tuned over 100 rounds](feedback-rates.md), where a slope of 2 cost over 0.025. It fell only as the text grew plentiful for the model's size, which for a wide model in modest rounds is never.

## What we tried

The [quarter model](better-step.md#a-model-to-search-on), with 256 phones. Runs share their weights, phones, text and samples for the votes. One run each, from 4.591.
*Moved* is how far the bottom eight blocks went in the last 100 rounds, over the top eight. The last column has the fewest phones in any of those rounds.

| The slope | Round 200 | 400 | 800 | Moved | Phones on blocks 0, 7, 14 and 23 |
|---|---|---|---|---|---|
| As in 0.5.0 | 4.128 | 4.047 | 3.947 | 0.23 | 6, 7, 6, 130 |
| Falls evenly to 2 by round 250 | 4.130 | 4.040 | 3.926 | 0.33 | 6, 11, 23, 61 |
| To 0 | 4.131 | 4.043 | 3.923 | 0.91 | 20, 23, 19, 25 |
| **Times `75 / rounds`, down to 1** | 4.130 | 4.038 | 3.927 | 0.52 | 9, 20, 25, 40 |

A slope of 0 is best here, and we did not take it. At full size, the one branch with as many phones on every block lost 0.08, perhaps because it tripled the lower blocks' floors, and we had no four core-hours to find out.
The chosen rule leaves the first 75 rounds as they were. It passes 2 near round 250, where a full-size branch with that slope tied and then led by 0.004. Where some phones cannot reach the bottom, the slope stays, as before.

## What it costs

| 800 rounds | Before | Now | Moved, before | Now |
|---|---|---|---|---|
| The narrow model at width 32, with 320 phones, from 4.755 | 3.980 | **3.984** | 0.28 | 0.47 |
| With 128 | 4.084 | **4.093** | 0.23 | 0.59 |
| The quarter model with 48, under the second row's rule | 4.177 | 4.175 | 0.81 | 0.81 |

We had expected ties. The narrow model loses up to 1.3% of its gain, and its small maker, whose text it was pre-trained on, forgets more: 4.390 against 4.324 with 128 phones.
Its blocks were all pre-trained together, whereas most of the quarter model's began nearly untrained. A real model may be more like the narrow one. We kept the rule all the same, because blocks that average a handful of phones break a promise.

[`learning_variants.py`](experiments/learning_variants.py) has the rivals, as `levelled_2` and `levelled_0`.

## At full size, and under masks

We later ran one pair of the 21M stand-in, with 256 phones that choose by price, no codes, and under a fifth of its usual pre-training. The two runs share their first 75 rounds. *Moved* and the fewest phones are of the last 25.

| From 5.668 | Round 100 | 150 | 200 | Moved | Phones on blocks 0, 7, 14 and 23 |
|---|---|---|---|---|---|
| Before | 4.912 | 4.791 | 4.720 | 0.06 | 8, 11, 7, 135 |
| Now | 4.912 | 4.796 | **4.729** | **0.07** | 7, 11, 26, 83 |

**So by round 200 the rule had cost 1% of the gain, and had not yet reached the bottom third.** The slope is still 2.6 then, and the quarter model too was behind at that round and ahead by 400. This run is too short to say whether the full size follows it.

Under masks the rule hardly matters with 3,000 phones, because filling the buckets already levels the coverage. We gave the narrow model the slope of one with 21M weights, for 300 rounds. It gained 0.688 before and 0.690 now, and on both sides every block had about 400 phones, and the bottom third moved as far as the top.

## Is the bottom third starved?

**It is thinly served for some 300 rounds, and no way that we tried of moving it further lowered the loss.** So the rule stays, and so does the known issue.

The cause has two parts. At round 200 the slope still leaves the bottom blocks near their least share of 5%, which is 13 phones. Their own searches, on so few, found anchors near 0.0006, against 0.003 to 0.017 in the top third.
So they sit on a borrowed floor, which is capped at their first rate of 0.003 and multiplied by their `supply` of about a seventh.

We went on with the same run. *Moved* is of the last 25 rounds.

| Round | 200 | 250 | 300 | 325 | 350 | 400 | 500 |
|---|---|---|---|---|---|---|---|
| Loss | 4.729 | 4.682 | 4.622 | 4.596 | 4.571 | 4.533 | 4.465 |
| Moved | 0.068 | 0.079 | 0.088 | 0.099 | 0.112 | 0.129 | 0.158 |

These branch off at round 200, with the same phones and text. One run each.

| At round 250 | Loss | Moved |
|---|---|---|
| No change | 4.6817 | 0.08 |
| Four times the bottom third's floors | 4.6818 | 0.26 |
| A slope of 1 at once | 4.6861 | 0.15 |
| Q = 20, the default, where the study has 5 | 4.6962 | 0.23 |
| The bottom third does not step | 4.6836 | 0.01, as its average catches up |

We had suspected the cap on the borrowed floor. But longer steps bought nothing, and phones that were taken from the top cost up to a third of those rounds' gain.
A short branch favours the top, and this model had little pre-training, so a longer run or another model may differ.

The study's low Q matters. Under the default, prices aim at 38 of 256 phones for every block from the first round. With 1,024 phones or more the least share is 5% again. We did not run those sizes under today's rule.
The floors were [raised later](whitening.md#the-lowest-blocks).

# 5,000 phones are a thin round for a wide model

## The problem

[The rule for long runs](long-runs.md) gave even coverage and a high floor on the rate to any round with 750 phones for each layer. Those two had made the stand-in worse with 1,024 phones,
and no wide model had been run with 5,000. It also kept only 84% of FedAdam's gain, where we aimed at 85%.

Figures are gains in held-out nats a token, of the averaged weights, on the first text, one run each. The models have 24 blocks, and a phone has 16 tokens. Gaps under 0.005 are ties.

## The fault was real

| Width 128, so 4.9M weights, and 5,000 phones | Round 50 | 100 | 125 | 150 |
|---|---|---|---|---|
| By phones: even coverage and the whole floor | 0.816 | 0.982 | 1.001 | **0.996** |
| By text for each weight, with the step below | 0.831 | 1.029 | 1.080 | **1.119** |

The first rule had stopped learning by the time its floor was at full height. The second row also has the changes to the step, which are worth about 0.03 on the narrow model.
Both were stopped there, at 17 to 25 core-seconds a round. Its floor was 0.82 anchors at the end, where the final rule gives 0.75.

Coverage and floor both matter, and how much depends on the text for each weight:

| Width 64, with the new step | 400 phones, round 500 | 5,000 phones, round 100 | 200 | 300 |
|---|---|---|---|---|
| Phones at the top, low floor | **0.827** | **0.885** | **1.009** | 1.076 |
| Phones at the top, whole floor | 0.815 | | | |
| Even, low floor | 0.778 | | | |
| Even, whole floor | 0.703 | 0.861 | 0.996 | **1.079** |

With even coverage and 400 phones, feedback found rates of 0.05 to 0.1 for the lower blocks, against 0.01 otherwise. We think that it cannot see noise which does its harm slowly.

## What to go by

We wanted the servers to measure their own noise, and tried the share of a step's squared length that persists in the trace. It does not put the cases in order:

| At step 25 | Persists | Even coverage and the whole floor |
|---|---|---|
| Width 16, 5,000 phones | 0.22 | gain |
| Width 64, 400 phones | 0.18 | lose 0.12 |
| Width 16, 400 phones | 0.16 | lose about 0.01 to 0.03, going by runs of 256 |

Feedback moves the rate until the steps look alike in any regime. We tried no other measure. So the rule counts instead: even coverage caught up at width 64 in round 275, when
each layer had had 4.5 examples for each weight. The constant is 4. Servers do not know an example's length, so real phones with longer ones even out later than they could, which is the safe side.

We first raised the floor by the same running count. That lost: text that adds up makes no single step less noisy.

| Width 16, 256 phones | Round 600 | 1,500 |
|---|---|---|
| Phones at the top, and a low floor, for good | 0.534 | 0.601 |
| Coverage and floor by the running count | 0.526 | 0.594 |
| **Coverage by the running count, and a low floor** | 0.539 | **0.616** |

At width 64 with 5,000 phones the middle rule also lost, with 1.066 at round 300. So the floor goes by the text of 64 rounds. That leaves it whole at width 16 and nearly so at 32, and was not run again at width 64.
**No model wider than 64 has been run until its coverage became even.** At width 128 that takes about 1,000 rounds.

## Where the gap to FedAdam comes from

Width 16 and 5,000 phones. By round 600 FedAdam gained 0.926, and 0.813 on 800 phones, which is equal uploads. So of the 0.166 that our 0.760 lacked, 0.113 is having a sixth of the gradients.
For the rest we took the policy away: phones choose evenly, weights go by maker, and the rate is fixed at 0.03.

| By round 300 | Gain |
|---|---|
| The product as it was | 0.676 |
| The stripped rule, with Muon | 0.686 |
| **Averaging over an eighth of the steps**, not a sixteenth. A quarter gave 0.686. All rows below have this. | 0.689 |
| The same 800 phones for every layer | 0.723 |
| No clip | 0.686 |
| Twice the rates; four times the head's | 0.687; 0.694 |
| **Columns evened out before and after Muon** | **0.712** |
| Shampoo on both sides, with a whitened head | 0.716 |
| That at twice the rates; at a power of 0.35; around Muon | 0.716; 0.709; 0.700 |

| With even columns | Gain |
|---|---|
| Rows too, at 0.04 | 0.712 |
| The second division to the fourth power, at 0.05 | 0.683 |
| A rate of 0.06 | 0.704 |
| A whitened head; Adam's step on the head orthogonalised | 0.717; 0.718 |
| A whitened head and weight decay of 0.002, at 0.05 | 0.706 |
| Adam on vectors | 0.708 |
| Twice the trace added to the step, at 0.02 | 0.709 |
| Weights by this round's own counts; no weights, at 0.04 | 0.708; 0.708 |
| A slope of 2, at 0.04 | 0.704 |

Every good preconditioner ends near 0.715, at any rate within a factor of two. So the limit is now the text and not the step. The largest remaining part is that each layer hears from
different phones, 0.034, which is the price of partial training. Full Shampoo reached 0.804 by round 600, still short of FedAdam on equal uploads.

Even columns need no state, and cost about 5 ms for a layer of 1.9M weights, or 0.1 core-s a round. Shampoo needs several times the state. Orthogonalising the head would double the step's cost on a model like pythia-70m.
The columns are evened only from step 51, so the search that protects pre-trained models is as it was.

| In the product, by round 600 | Gain |
|---|---|
| As it was | 0.760 |
| Even columns, and the longer average | 0.777 |
| That, with a floor of 1 anchor; of 3; of 2, and a faster head | 0.771; 0.770; 0.773 |
| **That, with the head's odds at 3** | **0.782** |
| At 8 | 0.767 |
| At 3, with weights by maker alone | 0.790 |

Weights by maker alone win here only because this text does not depend on a phone's class. Real text may, so we kept the weights. A clip of one usual norm lost 0.016 by round 300.

It cost something too. By round 2,000 on the third text the new step only ties with the old one, 0.899 against 0.900, so it is faster and no better in the end. One maker's loss rose by 0.022 on the way, against 0.017.
A push that is too small to be named now costs the others up to 8.4% of their gain, against 5.3%. With 16 phones, pythia-70m and SmolLM2 kept improving from step 51 until we stopped them, at 65 and 75.
Even columns [cost no more on 4-bit uploads](column-factors.md#training).

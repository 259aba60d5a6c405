# A rate that each layer finds

## The problem

Rates came from a table: a base, times factors for width, depth, reach, cohort and round, all tuned on generated text. One round took
pythia-70m from 3.09 to 8.03, and a tagger's head from 0.65 to 5.33. The round factor fell to 2% within five days of production. The best
rate differs about fifty times between pre-trained models, so no table is safe.

Feedback replaced it: the rate follows the agreement between each new mean and a trace of the earlier directions. The first version started
every layer at 1e-4 with a gain of `1 / sqrt(steps)`. It harmed no model, but took 25 rounds to find a small model's rate, and ended the
generated study at 0.287 against the table's 0.262. Steps as a share of each tensor's norm, distance over gradients, feedback from the last step
alone, one rate for all blocks, and publishing averaged weights had already failed.

Feedback alone stalls in long runs, and has since been given [a floor](long-runs.md).

## Starting faster

Each cell is one run. `experiments/rate_rules.py` has the losing rules. Other defaults changed between rows, as noted.

- *Generated* is the study's tuning world after 100 rounds. The table's rates give 0.268 there.
- *Stand-in* is real text, 256 phones and 100 rounds, from 5.140.
- *pythia* is the gain after 20 rounds of 8 phones.
- *Help text* is the gain of SmolLM2-135M-Instruct after 20 rounds on Python's help topics, with the top four blocks. That text repeats itself, so a high rate learns it by heart: the loss on more of the same fell by 0.9 while the held-out loss rose.

| Rule | Generated | Stand-in | pythia | Help text |
|---|---|---|---|---|
| Double until the votes turn, from 1e-4 | 0.285 | 4.232 | | |
| The same, from a first rate that follows the layer's size | 0.279 | | | |
| That, with `coverage_slope` 5, and slow after the first turn | 0.275 | 4.197 | 0.152 | 0.024 |
| That, with the trace corrected for its age, and quick to fall | 0.272 | | 0.171 | 0.015 |
| A gain of `3 / steps` | 0.272 | | 0.113 | 0.031 |
| A gain of `1.5 × vote / steps`, slope 8, `reach_power` 6 | 0.273 | 4.202 | 0.194 | 0.082 |
| That, with slope 7 and Muon's momentum 0.8 | 0.272 | 4.194 | 0.207 | 0.125 |
| **That, with `2.5 × vote / steps` and twice the first rate** | | | | about 0.10 |

We expected doubling to be safe, since steps that double stop within twice the best distance, where a quadratic loss is back at its start.
It was not. Momentum carries on after the turn, and every layer overshoots at once. Through a cluster, the help text's loss fell by 0.084
in six rounds, and stood 0.023 above the start after the seventh. On generated text the same overshoot cut the rate to a fifth for 30 rounds.

So the gain now falls with the steps, and with a weak vote, before the turn comes. The time is won back by a higher first rate for small layers.
At 1.5 the search was too slow for GPT-2, which kept 92% of the best fixed rate's gain. At 4, pythia lost a third of its gain on the help text.
The shorter momentum made room for 2.5. GPT-2 and SmolLM2 were therefore each run once on the second text before the constants were fixed.

| Also tried | Result |
|---|---|
| Momentum 0.95, and 0.7 with doubling | 4.221 against 4.197 on the stand-in. At 0.7 pythia lost its whole gain in one round. |
| A trace of 0.95 to 0.997 | Within 0.004 at round 100. |
| An upward lean on the vote | Up to 0.012 better at round 100, but 0.03 worse by round 200 with 1,024 phones. |
| Leaving the newest steps out of the trace | No change. |
| Muon on the head | 4.212 against 4.197. |
| `reach_power` 0, 1, 4 and 8 | 4.400, 4.349, 4.232 and the same as 4. Feedback cannot see that a layer's phones are not everyone's. |
| `coverage_slope` 2, 5 and 8 | 4.232, 4.207, and 0.018 below 5. At 7 the thin layers missed their targets by chance, until each was given 5% of the phones. |
| Restarting the search on a trained model, as an upgrade does | The loss rose by at most 0.005, on three models. |

## The late swing came back

With 60% of maker labels shuffled, single makers swung by 0.021 after round 300, where the aim is 0.01. The table had hidden that by decaying
to almost nothing. Every cure lowers the late rate, and so costs loss. The shorter traces apply from a layer's 100th step.

| Cure | Rise, 500 generated rounds | Their loss (the table's: 0.222) | Stand-in, 1,024 phones, 300 rounds | After a change of language |
|---|---|---|---|---|
| None | 0.021 | 0.220 | 3.666 | 4.562 |
| `reach_power` 10, on two worlds | 0.019 | 0.216 | | |
| A downward lean of 0.2 on late votes, on two worlds | 0.010 | 0.223 | | 4.578 |
| A trace of 0.97 | 0.006 | 0.234 | 3.703 | 4.602 |
| **A trace of 0.98** | 0.008 | 0.228 | 3.689 | 4.586 |

A lean of 0.35 drove quiet layers to their least rate, from which they would need 60 rounds to return. We took 0.98 because it alone keeps both the rise and the
loss within 0.01. It was chosen on the worlds that report it. On three new ones the rise was 0.011, against 0.006 for 0.97. The swing
follows the luck of 256 phones, so a round of 5,000 probably does not need this, and pays about 0.02 for it. A trace that follows the cohort's size is untried.

## Aims

`benchmarks/learning.md` has the runs.

| Aim | Result | |
|---|---|---|
| Three hub models improve through a cluster, and no version is 0.02 above the start | They gained 0.43 to 1.04, and none rose | met |
| 95% of the best fixed rate's gain by round 100 | 103% on GPT-2 and on SmolLM2 | met |
| Within 0.1 of it, 300 rounds after a change of language | 0.026 | met |
| The generated study within 0.01 of 0.262, with a rise under 0.01 | 0.265 and 0.008, but 0.011 on new worlds | met narrowly |
| 95% of tuned full-model FedAdam's gain, with no maker worse | 102% after 100 rounds of 512 phones, and 85% after 300 of 1,024 | **missed** at length |
| Both codes within 0.005 of float32 | 0.007 on the stand-in (0.004 with the longer trace), and about 0.02 on SmolLM2 | **missed** |

The gap to FedAdam is not in the rate: a fixed rate that fades to zero gave our design 3.679 against feedback's 3.689. FedAdam trains all 24 blocks, and
we in effect the top eight, which every phone reaches. Letting the others move faster was worse: `reach_power` 2 stood at 3.773 in round 200, against 3.736 for 4. Tuning
the baseline mattered too. It went from 3.730 to 3.443 with a longer warm-up and four times the rate.

## Two faults that were not the rate

The first run of pythia-70m through a cluster got worse with every round, though the same rule improved it in one process.

- **The recipe's rate.** Four local steps at 0.001 raise its loss by 22 nats, and the delta then points away from the gradient. At 1e-4 the deltas
  keep a cosine of 0.4 to 0.95 with it, and at 1e-5 nearly all of it. The default is now 3e-5. Adam's fixed epsilon would have swallowed deltas that small, so it
  is now 0.03 of the layer's mean spread. Ten times that cost 0.003 on the stand-in, and 2 cost 0.015.
- **A head in 6 bits** adds 0.19 nats on the phone. After 20 rounds float32 stood at 4.757, and both codes at 4.863, with one maker worse than at the
  start. With the head in bfloat16 it was 4.764.

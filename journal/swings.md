# Steps that swing, which feedback could not see

## The problem

With the defaults, 48 phones a round and its top four blocks, SmolLM2-135M-Instruct went from 3.138 to 3.05 on Python's help text, and then rose to 3.191.
Release 0.2.0 had not done that. The codes, the floor, the even columns and the average were not the cause: the run uses no code, and the others begin at step 51.

We replayed it in one process, and logged for each block what its round's mean said of earlier steps. There were two causes.

**The trace is blind to a swing.** The rates doubled from 0.002 to about 0.04 in seven rounds. Blocks 28 and 29 have a few steep directions, and above about 0.02 each step there undid the one before.
The mean of block 29 grew from 0.15 to 0.5 usual norms, and its cosine with the momentum reached -0.78. But steps that alternate cancel in the trace, so the agreement with it stayed near zero, and the rate stayed where it was.
With the rate held at 0.01 the run gained 0.143, at 0.03 it gained 0.106, and with 0.2.0's feedback 0.074. So that release had the fault too, and less margin than we thought.

**The makers' vote was too noisy on a wide layer.** It [measures 16,384 of 3.5M values](steering-by-one-maker.md), against the trace's signs. A real gradient has most of its length in a few rows, which such a sample misses or overrates.
In one round the mean's own agreement was -0.013 and the vote +0.014. In another they were -0.001 and +0.113. So the rate went on rising past the turn, and one outlier deafened the feedback for many rounds.
The narrow model could not show this, because the sample covers the whole of its blocks.

## What we chose

- Feedback takes the mean's own agreement again. The samples only bound it, so one maker still cannot take it beyond what two bear out.
- The log of the rate changes by at most `0.2 + cos(mean, momentum)`. That cuts a rate which swings. It also slows the climb once successive means stop agreeing, which is the only warning before the overshoot. It needs no new state.
- That limit stops at the layer's first rate. A maker could make the mean swing on purpose, and the leans would not show it.

*Rebound* is the most that the loss stood above its best so far. Each figure is one run. GPT-2 has the second text and 32 phones, and its gain is by round 50.

| Agreement | Limit on the change | SmolLM2's gain by round 20 | Its worst version or rebound | GPT-2's gain |
|---|---|---|---|---|
| The vote | None | -0.003 | 0.003 above the start | 0.971 |
| The mean's own | None | 0.074 | | |
| The vote | Only a cut, below a cosine of -0.1 | 0.143, 0.138 | **0.076 and 0.011 above the start** | |
| The vote | `cos` | 0.119, 0.122 by round 14 | Rebounds of 0.005, 0.006 | **0.867** |
| The vote | `0.05 + cos` | | | 0.899 |
| The vote | `0.15 + cos` | 0.081, 0.090 by round 14 | 0.029, 0.016 | 0.954 |
| The vote | `0.25 + cos` | 0.100, 0.095 by round 14 | 0.027, 0.019 | 0.986 |
| **The mean's own, bounded** | **`0.2 + cos`** | **0.130, 0.118, 0.118, and 0.125 on other phones** | **0.018 to 0.032** | |

A cut alone comes one round late. With no allowance, chance cuts the rate in every other round and the weak votes of a thin layer never win it back: GPT-2's top block ended at 0.007 against 0.05.
That rule was the best for pythia-70m on the help text, with 0.256 against 0.149, so the allowance is a trade.

Through a cluster the run now ends at 3.022, twice over, and no version is above the start. pythia-70m gains 0.179 there.

## What it does not do

- The step's own product with the next mean told harmful swings from harmless ones better than the momentum's cosine. It needs another 2 bytes a weight of state, so we did not build it.
- From step 51 the floor overrides the limit. Releases then ship the average, in which a swing cancels.
- On a quadratic loss with one direction 1,000 times as steep as the rest, the limit removes the swing and is slower: a fifth of the loss is left after 30 steps, against a tenth.
- A maker can swing on purpose. With a tenth of the phones at 0.03, 0.1 and 1 of the clip, the narrow model gained 0.669, 0.654 and 0.629 in 200 rounds, against 0.687. Its first rate is near its best, so a wide model would lose more.
- Private rounds have [their own rule](private-learning.md), which was not changed.

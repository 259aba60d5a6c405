# Taking each mechanism out

The rule has grown by one repair at a time, and a much plainer one had tied with it in an easy setting. So we took each mechanism out alone, to delete whatever changes nothing.
**Nothing went.** Five of the six fail plainly in at least one setting. Importance ties in all three, and stays because the product is asked to rank by it.

The model has width 16, with 1,280 phones on the third text. Figures are gains in held-out nats a token, one run each on the same phones and text. Gaps under 0.005 are ties, and in the long run gaps under 0.015.
[`learning_variants.py`](experiments/learning_variants.py) runs them, and `benchmarks/results/ablations.jsonl` has the curves.

- *Limited*: 800 rounds in which no phone recomputes, with 60% of makers' labels shuffled. The rise is the most that a maker's loss stood above its best after round 300.
- *Long*: 2,000 rounds, and up to 5.4 passes over a maker's text. The rise is after round 600.
- *Hostile*: 200 rounds in which a tenth of the phones push against the trace with 3% of the clip, or along it with all of it. The figure is the others' gain, over what today's rule gives them in peace.

| Without | 200 rounds | Limited | Rise | Long | Rise | Against | Along |
|---|---|---|---|---|---|---|---|
| Nothing | 0.585 | 0.665 | 0.033 | 0.785 | 0.032 | 100% | 89% |
| Importance | 0.588 | 0.666 | 0.030 | 0.777 | 0.025 | 100% | 90% |
| Prices | 0.576 | 0.671 | 0.026 | **0.746** | 0.037 | 99% | 87% |
| Weights' factors for coverage | **0.572** | 0.662 | 0.037 | 0.770 | 0.022 | 97% | 90% |
| Those, and the cuts of makers | 0.572 | 0.662 | 0.037 | 0.770 | 0.022 | **69%** | **-316%** |
| Floors | 0.572 | **0.592** | 0.008 | **0.667** | 0.014 | 97% | 91% |
| The limit by reach | 0.586 | **0.225** | **0.281** | 0.785 | 0.032 | 100% | 90% |
| Feedback after step 50 | 0.583 | 0.668 | 0.039 | 0.781 | 0.021 | 100% | 98% |
| All feedback | **0.414** | **0.583** | 0.066 | **0.710** | 0.053 | 70% | 69% |

Without feedback a rate is its anchor or its floor, whichever is higher, and the anchor is the first rate if there was no search.

We first read 0.005 as a real gap in the long run too. **That was wrong.** The code of release 0.4.0, whose rule differs here only in how small makers vote on the usual norm, gained 0.772 from the same weights, phones and text.
It stayed within 0.005 at rounds 600, 1,000 and 1,400, and then parted. We take that 0.013 for chance, though we ran no second seed.

- **Prices** cost nothing to lose under limited reach, by the loss. But eight layers then fell below the quorum, there and in the long run, down to one or two phones.
- **Importance** leads by 0.008 in the long run, which is within that chance.
- **Weights.** The cuts change nothing in peace, and save the model from a hostile maker. The factors have the weakest case: 0.013 at round 200, and 0.011 at rounds 600 and 1,000.
- **Floors** matter more the longer the run. Without them the last 1,000 rounds gain 0.022, where they gain 0.059 with them.
- **The limit by reach** leaves the long run exactly as it was, since there phones recompute. Under limited reach, two thirds of the gain go without it.
- **Feedback after step 50** changes no gain here, and without it a push along the trace costs 2% and not 11%. It stays for now: it also holds the [limit on swings](swings.md), which only wide models have needed, and it is what follows a change of text.
  On the [quarter model](better-step.md) it does harm. Without it, 256 phones end 0.020 better at round 300. With 64 they are 0.017 better at round 200, and 0.011 a hundred rounds after every maker's language changed.
  We think that is only because a rate then rests at its anchor and not at 0.7 of it. Before deleting it, run it at full size and on SmolLM2. The trace must stay either way, for the leans.

Today's rule misses two of its own aims at this size, which were set at 5,000 phones: a rise of at most 0.02, and 90% under a push.

## Other ways to choose

[These](experiments/choice_rivals.py) had been compared only on generated text. They have the product's weights and step, for the same 200 rounds.

| Phones take | Gain |
|---|---|
| What prices and importance say | 0.585 |
| Their largest gradients, less a penalty for differing from the others | 0.480 |
| The top layers | 0.444 |
| Their largest gradients | 0.406 |

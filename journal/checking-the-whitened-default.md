# Checking the whitened default

[Whitening](whitening.md) became the default before it had run under a budget, on SmolLM2, on the full stand-in or beside a hostile phone. The aim was to be no worse than 0.6.0's rule, within 0.01.
**It led or tied on all three, in short runs. Beside hostile phones it lost its whole lead, which was [a bug in feedback](bugs/a-few-hostile-phones-drove-the-rates-up.md), now fixed.**

Everything ran on six cores of an overloaded AMD EPYC without AMX, where a round of the stand-in took 36 core-seconds. We asked for a GPU six times and got none.
Figures are held-out nats a token, of the weights that would ship. Each is one run with seed 0. Runs were stopped when the cores were needed, so they are shorter than their commands say. [`checked.jsonl`](experiments/results/checked.jsonl) has the curves.

## Against 0.6.0

| Case | Start | Round | 0.6.0 | Now |
|---|---|---|---|---|
| The full stand-in, with 768 phones on every layer | 5.467 | 10 | 5.149 | 5.034 |
| | | 20 | 4.984 | 4.818 |
| | | 40 | 4.777 | **4.536** |
| The full stand-in, with 256 phones that choose by price | 5.456 | 100 | 4.771 | 4.771 |
| | | 175 | 4.639 | **4.632** |
| SmolLM2-135M's top three blocks, with 1,728 phones on each | 4.348 | 6 | 4.146 | 4.136 |
| | | 14 | 3.888 | 3.811 |
| | | 20 | 3.763 | **3.660** |
| The narrow model at ε = 8, with 640 phones for 5,000 | 5.006 | 100 | 4.591 | 4.599 |
| | | 300 | 4.519 | **4.519** |

```sh
RUN="python -m journal.experiments.learning_variants out.jsonl"    # and 0.6.0 for today
$RUN quick/today/choice=all/phones=768/rounds=120/score_every=10/scored_windows=64
$RUN quick/today/phones=256/score_every=25/scored_windows=128/rounds=250
python -m journal.experiments.top_blocks out.jsonl 28 today
python benchmarks/real_text.py --long --only private --set phones=640 --set cohort=5000    # in each release's checkout
```

- **0.6.0** is its rule patched into the present code, except under the budget, where that release itself ran. The run with 256 phones had an early form of the fix for hostile phones.
- **The stand-in** had a third of its usual pre-training, and no codes. 768 phones are the fewest that whiten it fully, and about what 5,000 that choose would give each block. That run reached 0.6.0's round 40 near round 23, so it needs the same share of the rounds as the quarter model.
- **SmolLM2** would have taken about ten core-minutes a round whole, so its lower 27 blocks were frozen and its head was cut to 6,144 tokens. From round 15 its text was read a second time. Its blocks kept Muon for the first two rounds or more, as their means repeated each other, and were whitened by 96% or more at round 20.
- **Under a budget** the step is that of 0.6.0, and only the shipped average is new. It trailed by 0.008 at round 100, and led by 0.002 at round 200.

**Neither whitened run passed step 50,** where the floors begin. [An earlier prototype](better-step.md#at-full-size) lost half of its lead on the stand-in as its floor rose. The default's floors have run under whitening only on the quarter and narrow models.

## The lowest blocks of a wide model

[Thin blocks' floors were raised](whitening.md#the-lowest-blocks) without a run of the model that had shown the fault. The run with 256 phones is that case, and its two rules share their first 50 rounds.

| How far the bottom third moved, over the top third, in the 25 rounds to | 100 | 125 | 150 | 175 |
|---|---|---|---|---|
| 0.6.0 | 0.10 | 0.12 | 0.09 | 0.07 |
| Now | 0.11 | 0.15 | 0.15 | **0.15** |

**The bottom third now moves twice as far, at no cost, and is still slow.** Those blocks have about 13 phones each. [Longer steps and more phones for them](levelling.md#is-the-bottom-third-starved) did not lower the loss, so the README lists this as a limit.

## Who judges a step's share

The fault checker took each step's share of whitening from the manifest. It now also bounds that share by the block's shape, the round's size, the mean's steadiness and the last share. It cannot tell a share that stays too low, since it does not follow how many phones usually train a block.

## FedAdam's rate

| The quarter model, with 2,500 phones and a rate that fades over 600 rounds | Round 100 | 200 | 600 |
|---|---|---|---|
| From 0.012 * | 4.164 | 3.801 | 3.312 |
| From 0.02 * | 4.076 | **3.713** | 3.254 |
| From 0.03 | 4.254 | 3.863 | Stopped |

\* From [earlier pre-trainings](large-rounds.md#six-hundred-rounds), which differ by about 0.02.

So 0.02 is bracketed at round 200, by 0.15. **It is not bracketed at round 600.** A high rate pays late, and the rest of this run needed another core-hour. Our 82% of FedAdam's gain stays an upper bound.
FedAdam's phones with our own optimiser were not run again. [The earlier run](large-rounds.md#six-hundred-rounds) was of Muon, and stood at 3.763 in round 240. The study would not have whitened such a round, since it counted it as one phone. It now does: `quarter/today/choice=all/phones=2500`.

## The aims that stay missed

A run of 240 rounds with 2,500 phones costs half a core-hour here, and a change of default needs several. The checks above took the cores, so **we ran no new ablation, and changed nothing for speed.** The one new step that we tried caps a whitened step's singular values at 1.5 times the median. It tied at round 40, with 4.164 against 4.161.

| Aim | Now | Where the wall is |
|---|---|---|
| 95% of FedAdam's gain | 82% or less | Text. A block sees a sixth of it, and [would need at least 1.8 times what it gets](whitening.md#where-the-wall-is). |
| 40% of 0.6.0's rounds | 55 to 57% | Not a proven wall. Fixed rates with even weights [came within 0.01](whitening.md#the-search). Uneven weights explain about half of the product's 0.06 behind that, and the rest is untraced. |
| A round 3% dearer | 4% or more | The covariances are stored with every version. [Storing them less often](whitening.md#what-it-costs) changes a format. Their arithmetic alone is about 1% of a round. |

# A rule for makers that are not alike

## The problem

The rule was tuned on nine makers whose phones have the same amount of text, and whose hardware overlaps. A model that tested it on other fleets found drift, stalls and honest makers cut. The arithmetic was right in every case. Each of four mechanisms read what another had changed, or counted makers where phones matter.

| Mechanism | It went by | It now goes by |
|---|---|---|
| [The cut of a heavy maker](bugs/cutting-one-maker-cut-the-honest-too.md) | The others' weights after their cuts | Weights before any cut, among phones that reach the layer |
| [The hold on rates](bugs/a-large-honest-maker-held-every-rate.md) | A share of the weight that the cut never reached | Nothing. It is deleted. |
| [The limit by reach](bugs/one-cheap-maker-set-no-limit-by-reach.md) | A vote among makers | Phones, [the top block's too](bugs/phones-that-reach-only-the-head-limited-no-block.md) |
| The floor | An anchor in the units of that day's settings | The search's [text](bugs/less-text-a-phone-undid-training.md) and [setting](bugs/a-cautious-start-raised-every-floor.md) |

## The grid

[The grid](../benchmarks/learning.md#unequal-fleets) is there so that no rule is tuned on one fleet again. Its first run found two bugs more: [a pusher that came back](bugs/a-pusher-came-back-when-a-third-maker-was-away.md), and [one that set its own bound](bugs/a-masked-pusher-of-three-set-its-own-bound.md).

Its masks are buckets without rounding, and it works their agreements out by itself. `tests/learning/test_masked_figures.py` covers the servers' own.

The old rule broke a bound in 21 of 48 fleets on seed 0, even with the masked agreements right. Its worst gains were 0.65 of the twin's and below, and five fleets diverged. The fixes were tuned on seeds 0 to 2, and [one try](bugs/two-tests-of-reversals-passed-by-luck.md) was dropped for what it did on seed 4. On seeds 3 and 4, every gain is 0.98 of its twin's or more, no rate is held in silence, and every faulty maker is named. These still break a bound, in 16 of those 96 runs:

| Fleets | Breach | Why |
|---|---|---|
| A pusher with 45% of the phones | A rise of 0.05 to 0.08 | A push shows only once it is in the trace. By then it has had five rounds in the momentum. |
| A sixteenth of the text from one round to the next | A rise of 0.031 to 0.035 | [The average forgets.](bugs/less-text-a-phone-undid-training.md) |
| A maker with most of the weight, or a large one whose text is far from the others' | Named for 1 to 8 rounds, and once for 101 | The steps follow its text, so it leans along them as a pusher does. |

On seed 2, `learning.rate=10` also overshot by 0.47 in the first ten rounds, in the fleet and its twin alike.

## On a transformer

The quarter model, with 256 phones that choose by price, real text and 150 rounds. Figures are the honest makers' shipped loss, on two seeds that were not tuned on.

```sh
python -m journal.experiments.unequal_on_text cheap 11 [twin]
```

| Fleet | Start | Release 0.7.0's rule | Now | Twin | Gain over the twin's |
|---|---|---|---|---|---|
| One maker of three reaches only the top eight blocks | 4.738 | 3.864, 3.880 | 3.776, 3.770 | 3.746, 3.750 | 0.97, 0.98 |
| One of nine has 36% of the phones, and states three times the examples | 4.669 | 3.916, 3.929 | 3.724, 3.729 | 3.718, 3.714 | 0.99, 0.98 |
| Of three, one with 47% pushes, beside 48% and 5% | 4.673 | 3.890, 3.889 | 3.469, 3.449 | 3.511, 3.524 | 1.04, 1.07 |
| One of three pushes, under masks | 4.551 | 3.817, 3.805 | 3.815, 3.814 | 3.869, 3.864 | 1.08, 1.07 |

- A pusher's twin here has the same makers, and no push.
- The third row needed [a steeper cut](bugs/a-large-pusher-stalled-the-model-though-cut.md), which the grid had not shown. It was found on these two seeds, and its power was chosen on another.
- The study works masked agreements out by itself, so the old rule's figures in the last row lack [the worst masked bug](bugs/masked-pushers-were-never-cut.md). That rule named both honest makers as heavy, and the new one names neither.
- The old rule named the cheap maker as a pusher in over 90 rounds on both seeds. The new one does so in none, and in 27, without a cut below a quarter.
- In the second and last rows the loss rises by up to 0.17, and the twins' rise as far. That is so under the old rule too.
- The first two rows ran before the cut was steepened.

The study's own nine makers lose next to nothing. One run each:

| | Release 0.7.0 | Now |
|---|---|---|
| The narrow model, 1,280 phones, round 400 | 4.3214 | 4.3212 |
| The same, with no phone recomputing | 4.3497 | 4.3509 |
| The quarter model, 256 phones, round 300 | 3.8165 | 3.8173 |

We also trained seven of the grid's fleets for 100 rounds with 0.7.0's code, and went on with the new. Five never rose. The one with a pusher rose by 0.01 more. The one that was already drifting rose by 0.03 more, and its cheap maker took 80 rounds to get its weight back.

## The lowest blocks, again

We tried two more ways to move [the bottom third](levelling.md#is-the-bottom-third-starved) in thin rounds, on the quarter model with 256 phones. Both reach the aim of a half, and both cost 3% of the gain, so neither was kept. The full stand-in was not run.

| At round 300 | Loss | The bottom third's way, over the top third's |
|---|---|---|
| No change | 3.817 | 0.42 |
| Floors that do not go by a block's phones | 3.843 | 0.79 |
| `coverage_slope=1` | 3.841 | 0.76 |

## Beside release 0.7.0

Keeping the whole old rule for rounds of ledger format 7 would double the policy. So we asked what two servers must agree on.

| Decision | May two releases differ? |
|---|---|
| A weight | Yes. The receipt has it, and a replay uses the logged multiplier. |
| A rate, and masked figures | Yes. They are stored with the layer's result, and the first result stands. |
| The next learning state | Yes. Only the leader makes it. |
| A clip or a grid | No. Neither has changed. |
| A plain round's damping | No. The leader states its own, and any bookkeeper may step with its own. So such rounds keep the old reach. |
| A pace's new fields | No. They are set only from format 8. |

# Learning for thousands of rounds

## The problem

With all 5,000 phones simulated on a narrow model, release 0.2.0's rule gained 0.017 nats between rounds 600 and 2,000, and kept two thirds of full-model FedAdam's gain.
The reach limit froze the lower blocks, and [feedback](feedback-rates.md) cut the top ones' rates fifty times. Feedback finds the best rate for the next few
rounds. Once noise outweighs the signal, that is always a lower one.

An earlier study, with one seed, proposed a floor on the rate, a longer momentum, averaged weights and even coverage. Its even coverage diverged unless every phone recomputed.
We rebuilt its simulator around the product's own policy and optimiser (`benchmarks/long_study/`), on other text, and confirmed each part.
Its copy of the released rule gives the same weights as 0.2.0, to the bit, after 130 rounds.

## What each part gains

Width 16, the first text, 5,000 phones, 600 rounds, one run each, from 4.968. Most rows used a quicker copy of the optimiser, with the product's prices and weights.

| | Weights | Their average |
|---|---|---|
| Release 0.2.0, no phone recomputing | 4.338 | 4.339 |
| A floor at the layer's rate in steps 26 to 50 (its *anchor*), and momentum rising to 0.95 | 4.323 | 4.288 |
| That, with every phone recomputing and a slope of 2 | 4.253 | 4.212 |
| That, with even coverage, and the top blocks' anchor for all | 4.261 | 4.201 |
| The product | | 4.208 |
| Full-model FedAdam, fading from 0.02 and from 0.04 | 4.104, 4.065 | |
| FedAdam on 800 phones, so equal uploads, from 0.01, 0.02, 0.04 and 0.08 | 4.234, 4.191, 4.155, 4.151 | |

**Reach is the largest part**, so the recipe asks phones to recompute. It costs the cheapest phones [2.1 times the arithmetic](probe-memory.md).
The reach limit stays, and the targets flatten only as far as that limit lets go. So the combination that diverged cannot arise.

**The average is worth 0.04 to 0.06**, and nothing without the floor. It needs one more float32 file for each layer. We tried to avoid that with a schedule-free step, in
which phones train from a point near the average (`experiments/long_run_variants.py`). It swung, and stood at 4.349 in round 400 against 4.270.
The average starts at step 51, because before that it only lags. A window of an eighth of the steps tied with a sixteenth.

## How high a floor

| Blocks' and head's floors, in anchors | First text | Second text |
|---|---|---|
| 0.7 and 0.7 | 0.767 * | 0.576 |
| **1.5 and 3, reached at step 150** | 0.760 | 0.592 |

These are gains by round 600. \* With even columns, as below, which add about 0.005.

We first took 0.7, on the first text. On the second the search found rates of a third the size, though the best fixed rates were the same for both. So the second text
was tuned on, and a third was added to report on. A floor of two anchors from step 100 cost 0.1 at first, which is why it now rises slowly.

**The top blocks' anchor for all** failed twice. With 256 recomputing phones it gave 4.517 against the released rule's 4.488, since blocks with 13 phones took the steps of blocks with 100.
And the stand-in's blocks want rates from 0.003 to 0.08. So a block borrows the top's anchor only up to its own first rate, and its floor falls with its supply of phones: 4.427.
Capping the rate itself by supply did as well on the narrow model, but held the stand-in's search back.

## The stand-in did not agree

The narrow model's constants were wrong for the 21M-parameter stand-in with 1,024 phones, which is 160 for each layer.

| Round | 50 | 100 | 150 | 200 |
|---|---|---|---|---|
| Release 0.2.0, from other pre-trained weights | 4.142 | 3.904 | 3.796 | 3.752 |
| Even coverage, and the whole floor | 4.215 | 3.974 | 3.927 | stopped |
| **Both in proportion to the phones for each layer, up to 750** | 4.140 | 3.921 | 3.798 | 3.751 |

Even coverage cost the first 0.07, before any floor. The two changes were made together, so the floor's part in the rest is a guess. They leave rounds of 5,000 as they were.
So on the stand-in the new rule only ties for 200 rounds. A wide model with 5,000 phones then stalled as well, and [the rule now goes by the text for each weight](wide-models.md).

## Why equal uploads still win

We expected that 5,000 phones with a sixth of the layers each would beat 800 with all of them, since they see six times the text. They do not.

| Muon at 0.03, averaged, 800 gradients for each layer | Loss |
|---|---|
| The same 800 phones for every layer | 4.155 |
| Different phones for each layer | 4.183 |
| Through the product's prices and weights | 4.201 |

Our explanation, which we did not test directly: many changes to one block can be undone by another. A whole gradient has no noise in those directions, and separate phones' noise does.
Phones that trained four adjacent layers did no better by round 300 (4.317 against 4.319).

| Also tried | Gain |
|---|---|
| On 800 whole gradients: momentum 0.8, and 0.98 | -0.045, and -0.002 |
| There: Shampoo in place of Muon | 0.008 |
| There: whitening the head's inputs | 0.007 |
| There: vectors' steps four times as long | -0.005 |
| There: columns scaled to one length before Muon | 0.016 |
| Those columns, and twice the phones on the head, in real rounds | 0.005 |
| Those columns on the stand-in, at round 25 | -0.004 |
| Decay toward the first weights | -0.019 |
| A clip of 12 usual norms, or weights by maker alone, at round 200 | under 0.005 |

None of those paid for a change to the step that auditors recompute. Scaling the columns again after Muon [later did](wide-models.md#where-the-gap-to-fedadam-comes-from).

## Gradient importance, and privacy

Phones that prefer their own large gradients gained 0.628 and 0.633 by round 200, against 0.642 and 0.641, and one block's rate climbed to three times the others'.
Prices fix how many phones train a layer, so importance only picks which. We think that gives each layer a slightly different loss, as [a cut by layer](steering-by-one-maker.md) did. The recipe now turns it off.
A phone here has 16 tokens, whose norms vary more than a real batch's. We found no case in which it helps, and did not try models with sparse layers.

Private rounds were not changed. At ε = 8 and 300 rounds they keep 73% of the new rule's gain, and 80% of the released rule's. The aim of 80% needs the phones to whiten
their inputs and a longer noise filter, by the earlier study. That is a new protocol and a new proof, and we did not build it.

## What it costs the servers

| For a round of 5,000 on the Tallow shape | core-s |
|---|---|
| Storing and reading the average, from `benchmarks.close` with and without it: two pairs of three rounds, on a busy machine and a disk in memory | 1.8 and 2.4 |
| Measuring 20,000 layers against the probe, at about 25 µs each | 0.5 |

That is 0.6% of release 0.2.0's lean round of 455, and 1% of 250. A benchmark of a cluster's first rounds does not include the average.

## Layers from release 0.2.0

A layer that passed step 50 under release 0.2.0 takes as its anchor the larger of its rate and its first rate.

# The privacy account, and what it rests on

## The problem

Nine competitors will not train together on a promise that a mean hides its parts. The usual recipe, DP-FedAvg, assumes that phones are sampled
at random by a trusted party, that every phone sends the whole model, and that a server never redoes a round. None of that holds here. A first design
existed, with correlated noise and three turns a phone, but nobody had checked its account. This entry derives it again, for integers.

## The proof

Fix a phone and all that is public: who takes part when, and with which layers. In round t of a period, let `x[t]` be what the phone adds to the totals of all
layers, as one vector of integers. It is 0 unless the phone is counted, and otherwise its norm is at most `C = norm << shift`, whichever layers it has.
The round releases `y[t] = others[t] + x[t] + z[t] - floor(λ z[t-1])`, where the `z` are independent discrete Gaussians of variance σ² = 2^63.

1. Give the observer `others[t]`, and every layer's `y[t]`, even those below Q or reverted. It can only gain. Both may depend on all earlier releases, and so may `x[t]`.
2. Under either hypothesis, the releases so far fix every earlier `z`. Call them `z` with the phone and `z'` without, and let `d[t] = z'[t] - z[t]`.
   Then `d[t] = x[t] + floor(λ z'[t-1]) - floor(λ z[t-1])`. It is a vector of integers that is fixed before `z[t]` is drawn.
3. So, given the past, round t is a discrete Gaussian shifted by `d[t]`. Its Rényi divergence of order α is at most `α ‖d[t]‖² / 2σ²`, in either direction (Canonne, Kamath and Steinke, 2020).
4. The floors differ from `λ d[t-1]` by less than 1 in each of D values. So `‖d[t]‖ ≤ C e[t] + sqrt(D) / (1 - λ)`, where `e[t] = λ e[t-1] + (1 if the phone counts in t)`.
5. Turns are at least `gap` apart. `Σ e[t]²` is a sum over pairs of turns, and each pair's term falls as the two move apart or later. So the worst phone comes first and then every `gap`.
   Call that sum's root `S`. On every transcript, `Σ ‖d[t]‖² ≤ (C S + sqrt(D T) / (1 - λ))²`.
6. A bound on the sum that holds on every transcript is enough, even when an adversary picks the turns as it goes: `exp((α-1) × (loss so far - α Σ ‖d‖² / 2σ²))` is a supermartingale.
   So the period has `ρ = (C S + sqrt(D T) / (1 - λ))² / 2σ²`. The same holds for any first t rounds, which is what a manifest states.
7. Scores are one more discrete Gaussian for each turn. Their ρ adds, and so does that of each period. ε follows by the same authors' conversion.

At ε = 8 and δ = 1e-7, ρ is 0.919. For 1,000 rounds, `gap` is 334, λ is 0.968, and S is 6.88. With 5% kept for scores, the noise is 5.2 times an update. The floor costs under 0.1% of that for the Tallow shape.

The sampler's table is rounded to 256 bits. Over 2^60 values that moves any probability by under 2^-180, and a thousandth of δ is set aside for it.

## The checks

| Check | Result |
|---|---|
| S against every pattern of turns and signs, through the inverse of the noise's matrix, up to 12 rounds | Equal to 1e-12 |
| Every one of 2.8 million transcripts of a three-round mechanism with the floor, with and without the phone | Within δ, both ways |
| ε against `dp-accounting` 0.7.0's Rényi accountant, at six budgets from 0.14 to 49 | Ours is higher by at most 0.005% |
| The same against its exact accountant for the continuous Gaussian | Ours is 4 to 8% higher: 7.90 against 7.47 |
| 30 rounds of integer shifts, composed as discrete Gaussians by that library | 6.62, and we state 7.20 |
| The norm of the integers that the kernel really adds, for four wire types, four shapes and scales from 1e-44 to 1e36 | From 0.999 to 1 of C, or 0 |

`experiments/privacy_reference.py` has the library's side. It pins old versions of `attrs` and `typing-extensions`, which break PyTorch, so the tests hold its figures and do not import it.
A second reading, which is no outside review, derived steps 2 to 6, the sampler and the turns again, and found no break. It did find that the documented phone stayed away when it had no text,
and that leaving out the scores shortened an upload. Both are mended.

The first design claimed a noise of 5.0 by the exact Gaussian curve, and that was right for real numbers. That curve is not a theorem for discrete Gaussians under adaptive shifts, so we pay
about 5% more noise for a proof that fits in seven steps.

## Choices

**Scale every layer to one length, rather than clip.** A clip needs the usual norm, which is private, or a table of norms from public text for each model. Scaling needs neither, and uses the whole budget on every phone.

**Index the noise by the period's round, not by a layer's own steps.** Counting a layer's steps would cancel more noise after a round below Q. But a phone's turns could then be one step apart for that layer, and step 5 would fail.

**One variance.** The updates are scaled to the budget instead, so there is one table, and its values can be pinned by a test.

**The sampler.** One pass of NumPy over AES-CTR costs 14 ns a value on a shared machine, with no floating point, so every processor draws the same. That matters because next round's aggregator must draw
this round's noise again. Storing the noise would save half the work, and put 360 MB of secrets on storage. A C loop and drawing ahead were planned, and dropped once measured: see [private learning](private-learning.md#cost).

**Turns in files beside the version.** Three ways were weighed, and only the last was built.

| Way | Why not, or why |
|---|---|
| A hash of the name picks a phone's rounds | No state at all, and it survives a restore. But a phone must then be awake in one given ten minutes out of two days, and 2 million phones offer only 6,000 for a goal of 5,000. |
| A ledger key for each phone | 17 million keys at the design target, in an etcd that is meant to stay small. |
| Sorted hashes in 17 files, named by the manifest | Published by the same transaction as the round, copied and backed up like any file. |

## What else told of a phone's text

The first design listed five channels: the choice of layers, norms and weights, the hash of the totals, a reused noise, and too many turns. Reading everything that is written in the clear found more.

| Channel | Remedy |
|---|---|
| A phone that ignores the rule and picks layers by its gradients, as every 0.1.0 phone does | The ticket names the layers, and the prices force them. |
| The digest in a receipt confirms a guess at the update, and shows two phones that both sent zeros | A keyed hash of round, phone and digest is stored instead. |
| A sum's `shift` in the ledger, and when it spills into 64 bits, followed the largest value | The shift is the period's, and every update claims the worst peak. Rounding to 20 bits of norm keeps spills rare. |
| `not_finite`, in answers, metrics and status | Such a layer counts as zeros. |
| A sealed log's length showed the digits of the multipliers, and an int8 upload's showed those of its scales | Both are padded. |
| In an ended round, one reducer may find a share that another takes for lost. Both store their weights, under one noise, and the difference is that share. | A layer that lost any share is not noised at all. |
| Likewise two publishers, of which one finds the last round's scores, would release scores over two ranges | The one that does not find them releases none. |
| A ledger that goes back could fill one round number twice | The noise's key includes the round's receipts. [The round is paid for twice](privacy-after-a-loss.md). |
| A restore forgets turns and rounds | [The operator says how far it got](privacy-after-a-loss.md). |
| A backup's ticket key could ask about a guessed digest | [Tickets carry a proof](private-tickets.md). |

`tests/simulation/test_privacy.py` runs one round five times, with one phone's values changed to zeros, tiny, huge and NaN. Every ledger write, log line and stored file must be the same, but for hashes,
ciphertext of equal length, and the noised weights. It fails if the log's padding is removed.

The simulation and `layerfold chaos --private` draw every layer's noise again with a second sampler, and check the turns and the account. 300 simulated storms and 8 chaos runs,
with 185 faults and 15,535 receipts, showed no violation. The simulation catches noise added twice, never, or under one key, and forgotten turns. The chaos checker does not check how a rate was found.

## A round's arithmetic

A phone counts at most once in `gap = ceil(rounds / turns)` rounds. The record of turns is published with each version, outside the ledger.

A receipt has `examples` and every weight 1, and no norm or multiplier. In place of the digest, servers store, list and sign `blinded`, a keyed hash of it followed by a salt.
Every `init`, restore and rescue draws a new `salt`, so clusters that share a seal key share no blinding and no noise.
The ticket carries a proof made with the seal key, so a reader of the ledger or a backup cannot ask about a guessed digest.
No value is refused: a layer with a NaN counts as zeros, and zeros are folded like any values. The manifest's `privacy.period` gives `norm`, `shift` and `decay`, and its `clip` and `unit_exponent` are unused.
For a layer of n values in an update of k layers, in the notation of the [protocol](../docs/reference/tensors.md#arithmetic):

```
multiplier = f32((period.norm / sqrt(k) × (1 - 2^-20) - sqrt(n) / 2) / norm)       0 if that is negative, or norm ≤ 1e-30
total[j]   = Σ rint(f32(x[j] × multiplier)) × 2^shift  +  z[j] - floor(z_before[j] × decay / 1024)
```

So every update has the same length, and no clip needs tuning. `z` is a discrete Gaussian of variance 2^63, which `privacy/gaussian.py` draws from AES-256-CTR. Its key is the
BLAKE3 hash of `noise NOISE_ID LAYER` under the seal key. `z_before` is the last round's, or 0 in a period's first and in the first under a new seal key. Taking most of it back
leaves far less noise in the weights. `total_hash` is of the total with its noise, and is null below Q.

The step sees only that total, as `y`, in deviations of `z`. It keeps `M = 0.9 M + 0.1 y`, and adds the manifest's `rate` times M to the weights, after cutting what stands out of the noise.
In each of M's [strips](../docs/reference/formulas.md#the-servers-step), of r rows and c columns, any singular value above `0.1 × (sqrt(r) + sqrt(c))` is lowered to that. [The step](private-learning.md) has its own entry.

# Rehearsing on your own model and text

A model that tried 0.6.0 as a new user could not plan. `simulate --train` took only the stand-in, a round of 24 real phones took up to a minute, and a sound budget got only "passes the checks". The only way to learn whether a budget helps was to spend it.

The targets were a curve within 0.02 of a real cluster's on the same phones, five times that cluster's speed, and twice the speed of Flower's simulator. **The curve agrees, and a round is 2.3 to 3.0 times as fast as Flower's. It is 3.8 times as fast as the cluster's, which misses the target.** Given five processes, so that none idles for a receipt, the cluster came within 3.0 in one run. [The manual](../docs/rehearsing.md#speed-and-agreement) has the runs.

All times are from three cores of an Intel Xeon with AMX, on a virtual machine that others kept fully loaded. The shortcuts were chosen on three of the study's corpora, and the reported runs use three others.

## Whose code takes the step

| Option | Verdict |
|---|---|
| The studies' `benchmarks/server.py`, which calls `Policy` and `optimiser.step` | It sums in floating point, and has its own copy of the clip, the average and the private close. Each change of rule must be made twice. |
| Whole aggregators on the simulated ledger of the tests | Nothing is written twice, but admission and the clock decide who comes, and a few phones cannot stand for many. |
| **The round's `Scheme`, which the aggregators open** | It invites, checks a real 4-bit body, folds, adds the noise, steps and keeps the account. A folder stands in for storage. |

Only a layer's way from old files to new ones was inside the reducer, and it moved to `closing/stepping.py`. Whitened steps arrived in `learning/` while this was being built, and needed no change here. With `--exact`, three rounds gave the cluster's loss to four decimals, for every maker.

A version is a manifest and its files, so saving a run is syncing those files, and going on is opening the next round. A test stops a run in mid-round, and gets the unbroken run's weights to the bit, with noise too.

`simulate --train` now shares its processes with this. Its phones stay, since the stand-in has generated text and no tokenizer.

**A few phones for many.** Under a budget the total is multiplied up before its noise, and divided by the root of the number of makers if each adds its own. Without a budget nothing is multiplied. Repeating the receipts would tell the policy that the mean is of thousands, and it would whiten a mean that is too rough for that. We did not measure how far 64 phones fall short of 5,000 on such a model, nor compare a private curve with a cluster's.

## Where the time goes

In the cluster a phone costs about 5 core-seconds, of which its four steps are 2.3 to 2.7. The rest is its download, its scores, its upload and the servers. So leaving the cluster out can give only twice the speed, and `--exact` measured 1.8. The rest has to come from the training.

These are seconds for one phone's four windows of 128 tokens. The error is that of the worst layer's delta, over its length, for six to nine users. An upload's 4 bits cost about 10%.

| | distilgpt2 | Error | SmolLM2-135M | Error | pythia-70m | Error |
|---|---|---|---|---|---|---|
| The phone's `Trainer` | 2.31 | | 3.87 | | 1.53 | |
| Steps merged, with a fused GELU and loss | 2.08 | 0.3% | 4.21 | 0.6% | 1.42 | 28 to 111% |
| And the head in bfloat16 | 1.63 | 0.8% | 3.85 | 2.3% | 0.99 | The same |
| And the blocks' products in bfloat16 | 1.02 | 4.3% | 2.14 | 5.2% | 0.75 | The same |
| **And the first window alone** | 0.97 | 2.0% | 2.02 | 5.8% | 0.76 | The same |

- Merging gains nothing by itself. It lets one bfloat16 copy of the weights serve a whole round.
- The first window goes back through every layer, and ranks them. Alone, it makes the choice that the phone would, and the other three go back only through the chosen layers.
- GPT-2's logits lie near -100, where bfloat16 steps by 0.5. The head's copy therefore has its mean row taken out, which a softmax ignores.

**The wrong guess** was that a rate of 3e-5 never moves the weights within a turn. On pythia-70m it does, and the merged delta is another vector altogether. With shortcuts always on, its curve would have been of some other training, and nothing would have said so. So each run tries both ways on its own model, text and recipe, and pythia-70m gets none. The trial is of version 0 only.

### What lost

| Tried | distilgpt2 | SmolLM2-135M |
|---|---|---|
| The whole module in bfloat16, under the phone's `Trainer` | 1.62 s against 3.03. Attention's way back is over twice as slow in bfloat16. | |
| PyTorch's own `fp32_precision = "bf16"` | 250 to 480 GFLOPS for single products, against 390 to 950 with a kept copy | |
| Weights packed ahead for oneDNN, by a private call | 0.87 s against 0.94 | 1.78 against 1.70 |
| Autocast throughout, with plain attention | 0.85 against 0.94 | 1.76 against 1.70 |
| [Gradients kept as their factors](experiments/rehearsal_factored_gradients.patch), ranked by Gram matrices and multiplied out only for chosen layers | 0.98 against 1.03 | 1.96 against 2.11 |

The last three gain under a tenth each, and would need a private call, a change of attention, or a second copy of the probe.

### The wall

A distilgpt2 phone is about 200 GFLOP of products, of which the head is 80. This core gave up to 950 GFLOPS when the machine was quiet, and about 320 when it was full, probably since two virtual cores share one AMX unit. That is 0.2 to 0.6 s, and the loaded profile has 0.6 s of products in a phone's 1.0. Casts, attention and activations are the rest. Packing the upload adds 0.08 s, and the close 3.7 s a round.

Five times the cluster is 1.1 core-seconds a phone with all of that, and we are at 1.4 to 1.7. One round on a quieter machine took 1.0, but no cluster ran beside it. Fewer operations would mean a sampled softmax, which was not tried.

A short run gains less, since about 30 s go on imports, the check of fragile matrices and the trial, and both sides pay the same for scoring. Three rounds took half of the cluster's time in all.

### A second attempt, on another processor

On an overloaded AMD EPYC without AMX, two pairs of seeds 0 and 1 took 26.5 and 36.9 s a round against the cluster's 92.0 and 91.0. **That is 3.5 and 2.5 times.** Only the second pair ran on the release's source, and other work shared its cores. An earlier rehearsal of that seed took 26.4 s. Losses agreed within 0.0013. A third pair did not fit in the time.

We tried to shorten the way back through the head, which is a fifth of a phone's products. It multiplied only the words with the most error in the batch, and gave all others one shared row.

| Words kept | The worst layer's error, on news, Swedish and tweets | Core-seconds for a phone |
|---|---|---|
| All | | 1.8 to 2.8 |
| An eighth | 27%, 11%, 58% | 2.1 to 2.3 |
| A sixteenth | 50%, 22%, 101% | 1.9 to 2.1 |

We had expected the rare words to matter little. Every case fails the trial's bound of 10%, and the time saved is within the noise, so we dropped it. Even a free way back through the head would give under 4.8 times. The rest of the products are those that the real phone must do too.

## Flower

Flower 1.47 plays the same users on Ray, with the product's `Trainer` in each client, and a plain mean on the server. Given our shortcuts, it took 15.1 s a round against our 12.6, in one run. So most of the lead is the arithmetic, which a user of Flower could write too.

Ray asks the clouds' metadata addresses where it is running, even with its statistics off, unless it finds a cluster's settings file. The script gives it an empty one.

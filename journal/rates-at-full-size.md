# Rates tuned on a small model were too high for real ones

## The problem

The server's rates were tuned on a model of width 16, with 256 phones a round. Muon's rate is a spectral norm, so we
expected it to carry across widths. The first real model said otherwise. distilgpt2, with six phones a round for five rounds:

| Muon's rate for the top block | Held-out loss (3.38 at the start) |
|---|---|
| 0.05, the first guess | 3.12 |
| 0.2, the small model's best | **3.47** |
| 0.03, from the rule below | 3.09 |

Other defaults changed between the first two rows too, such as the depth factor. Still, the tuned defaults made a pre-trained model worse.

## Trials on the stand-in

Pre-trained, 21M parameters, 24 phones a round through a real cluster, one run each. Loss is above the floor, and
starts at 0.973. The rate is a multiple of the small model's (Muon 0.2, Adam 0.4 over the width).

| Design | Rate | Round 4 | Round 8 | Round 12 |
|---|---|---|---|---|
| Ours | 1 | 0.638 | 0.622 | 0.633 |
| Ours, head at a quarter | 0.5 | 0.645 | 0.592 | 0.576 |
| Ours | **0.25** | 0.672 | 0.597 | **0.565** |
| Ours, head at four times | 0.12 | 0.738 | 0.641 | 0.590 |
| Ours | 0.06 | 0.851 | 0.765 | 0.703 |
| Random layers, Adam | 0.5 | 1.111 | 0.967 | 0.851 |
| Random layers, Adam | **0.12** | 0.727 | 0.677 | **0.656** |
| Random layers, Adam | 0.04 | 0.799 | 0.732 | 0.694 |
| Full model, FedAdam | 0.5 | 1.193 | stopped | |
| Full model, FedAdam | **0.12** | 0.682 | 0.616 | **0.587** |
| Full model, FedAdam | 0.04 | 0.721 | stopped | |

The full rate is fastest for four rounds and then stalls, which is how noise looks: Muon and Adam step as far on the mean
of three phones as on the mean of three hundred. Moving the head's rate apart from the blocks' did not help.

## The choice

We could have lowered the rate for everybody, which would slow large cohorts, or told users to tune it, which leaves
the default unsafe. Instead the rate is multiplied by the root of the round's phones over 256, up to 1, and plain Adam's base
rate was quartered. At 24 phones that gives 0.31, beside the best trial's 0.25. With no tuning of its own, the default then ran 100 rounds
of 40 phones to 0.436, against 0.446 for tuned full-model FedAdam and 0.578 for random layers
([docs/standin.md](../docs/standin.md)).

## What this does not show

- The trials changed the model's size and the cohort together, so they cannot say which of the two asked for the lower rate. No pre-trained model of this size has run with 256 phones or more, where the full rate applies. Watch `layerfold evaluate` in the first rounds.
- Twelve rounds favour high rates, and the trials used the same world as the long runs.
- We aimed to reach FedAdam's final loss on a tenth of its bytes, and needed 0.13. An update is a sixth of the model, so a tenth means getting there by round 62. We got there at the scoring of round 80.
- Full-model training with our own optimiser was not run at this size.

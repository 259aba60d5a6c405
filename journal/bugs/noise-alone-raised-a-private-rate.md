# Under masks and a budget, noise alone raised a layer's rate

**Found by.** A model measuring [the makers' noise](../holders-noise.md#what-it-costs).

**How it showed.** A layer whose totals held no signal ended its search about 36 times above its first rate, and was then boosted five times more. It gathered noise at that rate.

**Cause.** So that chance would not hold a faint layer back, its first 12 steps raised the rate unless feedback was clearly against it. Noise is never clearly against it.

**Fix.** Such a layer stays at its first step until the sum of its recent agreements is five deviations from 0. Most of their noise cancels in that sum, so 1,600 phones on the narrow model needed 4 to 9 rounds.
The search then takes two steps in each round that agrees, until it has made up for the wait. The rate that is applied still rises by at most 0.3 of its log a round. A layer whose signal comes late now has a whole search too.

**Test.** `test_the_makers_noise_alone_does_not_raise_the_rate_at_all`, `test_a_faint_layer_whose_signal_comes_late_still_has_its_search` and `test_a_layer_that_makes_up_for_its_wait_speeds_up_no_faster_than_any_other`, in `tests/privacy/test_steps.py`.

**Cost.** Nothing in a period of 300 rounds, and about 1% of the gain in one of 60. Each figure is one run at ε = 8, paired by phones, text and noise.
The narrow model has 1,600 phones and the holders' real draws. pythia-70m has 16 phones that stand for a third of 5,000, which is the signal under nine makers' noise. The last two rows also have [the shorter uphill step](momentum-carried-a-private-overshoot-on.md).

| | Narrow: gain in 300 rounds | In a period of 60, by seed | pythia-70m: gain by round 30 | Its rebound |
|---|---|---|---|---|
| Before | 0.376 | 0.215, 0.214, 0.212 | 0.171 | 0.231 |
| The search waits | 0.372 | 0.193 | | |
| It then makes up for the wait | 0.376 | 0.214, 0.211, 0.209 | **0.133** | **0.333** |
| **That, and the applied rate rises no faster than before** | 0.381 | 0.213, 0.211, 0.209 | 0.191 | 0.136 |

**Tries and wrong guesses.** The third row looked finished on the narrow model. On pythia-70m it [outran the momentum](the-private-search-outran-its-momentum.md) again. Making up only within the first 12 steps gained 0.195 on the third seed.

A holder that restarts takes no noise back, which on a wide layer looks like a strong signal. With each round's part merely bounded, restarts in one round of fifty set off two searches of four. So a lone round beyond chance is now left out. Restarts in two rounds running still begin the search.

pythia's last block showed no signal in 30 rounds, and stayed at the first rate, which is about where its search ends without masks.

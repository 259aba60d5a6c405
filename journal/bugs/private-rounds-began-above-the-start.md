# The first private steps made pythia-70m worse than its start

**Found by.** A model running the study of private rounds.

**How it showed.** With 16 phones standing for 5,000, the loss went from 5.009 to 5.147 in round 3, and was above the start in rounds 7 and 8 too.

**Cause.** The search began at a rate of 0.00025, and at first nearly doubles it in each round. That model's last block settles near 0.00002, and feedback sees an overshoot only after it.

**Fix.** The search begins at 0.000015, and its gain is 1.0 and not 0.8, so that it still reaches the rates that other models need. A layer that has already stepped in a period keeps its rate.

That was [not enough](the-private-search-outran-its-momentum.md).

**Test.** `test_the_first_steps_do_not_take_a_very_steep_layer_above_its_start`, in `tests/privacy/test_steps.py`.

**Cost.** See the table. A period of under about 100 rounds has a shorter search, and may lose more. That was not measured. A model 16 times as steep again would show the fault.

**Tries and wrong guesses.** Each cell is one run at ε = 8, in a period of 300 rounds. The first row scored twice as much text.

| First rate, gain | pythia-70m: its worst version from round 3 to 11, less the start | The narrow model's gain |
|---|---|---|
| 0.00025, 0.8 | +0.138 | 0.519 |
| 0.000015, 0.8 | -0.042 | 0.480 |
| 0.000015, 1.1 | -0.059, with a rebound of 0.086 | 0.510 |
| **0.000015, 1.0** | -0.053, with a rebound of 0.040 | 0.504 |

The boost after the search takes back some of pythia's gain for a while. In the last run its loss went from 4.735 in round 50 to 4.842 in round 70, and was 4.639 in round 190, where it was stopped. The start was 5.024. After round 14 it was scored in every tenth round.

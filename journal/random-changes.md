# Random changes in mid-training

Most of the bugs in learning took a change of settings to show, and each has a test of its own. We wanted to know whether the changes also go together.
The aim: fifty rounds after the last change, the model has 80% of the gain of a twin that had the final settings for as many rounds, and what ships is never over 0.02 worse than the trained weights.

`test_after_random_changes_the_model_does_about_as_well_as_a_twin_that_had_none`, in `tests/learning/test_changes.py`, changes the recipe, the optimiser and the phones, and has a spell of plain means, a private period, a revert and a copy, in a random order.
It runs eight seeds, and 52 passed. But its loss is quadratic and nearly solved by the end, so only a gross fault would fail it.

[`experiments/random_changes.py`](experiments/random_changes.py) does much the same to the narrow transformer on real text, with 96 to 320 phones. Figures are nats, scored in every fifth round.

| Seed | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|---|
| Gain | 0.371 | 0.326 | 0.330 | 0.317 | 0.355 | 0.393 | 0.409 | 0.312 |
| The twin's | 0.342 | 0.331 | 0.343 | 0.331 | 0.362 | 0.377 | 0.431 | 0.256 |
| The most that what shipped was worse | 0.002 | 0.003 | 0.003 | 0.004 | 0.002 | 0.003 | 0.002 | 0.000 |

The least share is 95%, and no new fault showed. These ran before [the levelling](levelling.md). After it, seeds 101 to 103 had 98%, 112% and 125% of the twin's gain, and shipped at most 0.004 worse. `make test-new-seeds` now draws the test's seeds too.
Both use the product's policy and steps in one process. Their revert and copy keep what a version keeps, and do not go through the servers' own code for those commands.

## An upgrade is a change too

Release 0.5.0 trained the narrow model with 256 phones, and saved its weights and learning state. Both releases then went on from there for 30 rounds, on the same phones and text.

| Saved under | Loss then | 30 rounds on, under 0.5.0 | Under 0.6.0 |
|---|---|---|---|
| Muon, at round 20 | 4.761 | 4.658 | 4.658 |
| Muon, at 400 | 4.486 | 4.480 | 4.480 |
| Adam, at 100 | 4.615 | 4.589 | 4.589 |
| `momentum`, at 100 | 4.714 | 4.672 | 4.672 |

What they would ship was scored in every fifth round, and never differed by more than 0.001.

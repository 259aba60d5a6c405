# A push to and fro went unnamed

**Found by.** A model running the long study.

**How it showed.** A maker that added one direction to its updates, and reversed it in every round, set off [the limit on swings](../swings.md) and cost the others up to 5% of their gain. `status` named it only by the luck of that direction.

**Cause.** Updates were measured only along the trace, in which such a push cancels. The limit goes by the momentum, along which nobody was measured.

**Fix.** Each update is also measured against a second set of signs on the same sample, and its receipt has the result as `recent_agreement`. Under masks each maker's sum is.
For each layer and step, the secret seed decides whether those are the last mean's or the momentum's. A maker is named if it has lately leant against either, by over 0.01 or 0.02 usual norms, and by six times the median maker and chance.
On the narrow model a push of 3% of the clip is named in 86 of 100 rounds, where it was in none of 120.

**Test.** `tests/learning/test_reversals.py`, and `test_a_maker_that_reverses_its_updates_is_measured_from_its_buckets` in `tests/simulation/test_masked.py`.

**Cost.** Two bytes for each layer of a stored receipt, 2 kB a layer in the learning state, and a second pass over 16,384 values of each uploaded layer. No weight or rate follows the new number: a paired run of 100 rounds on real text gained 0.43682 on both sides.

**Tries and wrong guesses.** We had meant to sample only the momentum. These are the furthest that a maker leant against each direction, in thousandths of a usual norm and with a memory of 20 rounds. Each column is one run of 120 rounds on the narrow model.

| Against | Honest, 1,280 phones | Honest, 256 that do not recompute | A push of 3% of the clip | Of 10% |
|---|---|---|---|---|
| The trace | 10.3 | 16.1 | 0.7 | 7.2 |
| The momentum | 7.7 | 11.8 | 9.9 | 62.7 |
| The last mean | 3.0 | 4.9 | 22.5 | 140.5 |

So the momentum misses a faint push, because an honest maker whose loss is rising leans against it as far. The last mean alone would miss a push of any size that reverses in every second round.

In 2,000 rounds of 256 honest phones nobody was named. The smallest maker reached 0.0115, so there it is the other two bounds that protect it. No wide pre-trained model was tried.

The maker is named and not cut, so the harm lasts until the operator acts. A cut was not tried.

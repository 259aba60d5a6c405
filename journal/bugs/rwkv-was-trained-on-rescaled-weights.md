# RWKV in `eval` gave deltas of the wrong size

**Found by.** A model testing the clients.

**How it showed.** Counted deltas of an RWKV model with 8 blocks had 1.76 and then 6.36 times the right norm.

**Cause.** RWKV divides some weights in place when it runs in `eval`, so the gradients were those of the divided weights. The second figure also had the cause in [the evaluator's bug](rwkv-was-scored-with-unscaled-weights.md).

**Fix.** While a trainer trains, RWKV's core is in training mode, which only turns the rescaling off. Its mode and scale are put back afterwards.

**Test.** `test_rwkv_in_eval_mode_gives_the_deltas_of_its_stored_weights` in `tests/client/test_training_round.py`.

**Cost.** None.

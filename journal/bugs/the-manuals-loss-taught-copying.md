# The manual's loss taught 14 architectures to copy

**Found by.** A model testing the clients.

**How it showed.** Eight rounds of the example with BART took the loss from 1.874 to 1.920. Every update was counted.

**Cause.** The manual's loss was `module(x, labels=x).loss`, and these types do not shift `labels`. The benchmark that called them right had a shifted loss of its own.

**Fix.** The manual and the example use `next_token_loss`. For programs that have the old line, `train_and_submit` looks at the first step, and raises if the model's loss equals the unshifted one and not the shifted one. `context_length` also looks through `DataParallel` now, for which it had raised.

**Test.** `test_a_loss_that_teaches_copying_is_refused_and_the_manuals_does_not`, `test_a_wrapped_module_has_its_models_context` in `tests/client/test_training_round.py`.

**Cost.** Two more cross-entropies in the first step, only for a loss that passes `labels`.

# RWKV was scored with weights that it took for rescaled

**Found by.** A model testing the clients.

**How it showed.** `evaluate` disagreed with transformers on an RWKV model of eight blocks.

**Cause.** RWKV divides some weights in place when it first runs in `eval`, and remembers that. The check for causality ran it, and loading a version then put undivided weights back.

**Fix.** `Binding.load` has such a module undo its scaling first, so that it scales the new weights when it next runs.

**Test.** `test_a_model_that_rescales_its_weights_to_run_is_scored_as_it_runs`, in `tests/operator/test_evaluator_text.py`.

**Cost.** It relies on a private method of transformers.

# `evaluate` put an adapter on the wrong revision of its base

**Found by.** A model testing the clients.

**How it showed.** It recorded 4.51, and PEFT gave the export 3.94.

**Cause.** `revision` in `adapter_config.json` was never read.

**Fix.** The base's config, weights and tokenizer are all loaded from that revision.

**Test.** `test_an_adapter_is_scored_on_the_revision_of_the_base_that_it_names`, in `tests/operator/test_evaluator_text.py`.

**Cost.** None.

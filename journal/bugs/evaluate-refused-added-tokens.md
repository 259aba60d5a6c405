# `evaluate` refused an adapter with added tokens

**Found by.** A model testing the clients.

**How it showed.** An adapter that was saved after `resize_token_embeddings` failed on the shape of `lm_head`.

**Cause.** The base kept its own vocabulary.

**Fix.** The base is resized to the embedding that the adapter holds.

**Test.** `test_an_adapter_with_added_tokens_is_scored`, in `tests/operator/test_evaluator_text.py`.

**Cost.** None.

**Tries and wrong guesses.** PEFT goes by the tokenizer's length. That would score random rows if the embedding was not saved.

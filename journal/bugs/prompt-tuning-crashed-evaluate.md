# A prompt-tuning adapter crashed `evaluate`

**Found by.** A model trying other projects' bug reports.

**How it showed.** `init` took it. `evaluate` and `next_token_loss` raised a mismatch of sizes, and `kit` refused.

**Cause.** Its logits have a place for each virtual token.

**Fix.** `next_token_logits` keeps the last places. A kit's head must be its last step, so there the model is asked for only those.

**Test.** `tests/operator/test_evaluator_text.py`, and `tests/phone/test_architectures.py::test_a_prompt_trains_in_front_of_the_text`.

**Cost.** None.

# One added token stopped `evaluate`

**Found by** a model that tried other projects' bug reports on this one.

**How it showed.** Gemma 3's tokenizer has one token more than its text model has rows. With such a tokenizer, a text that spelt that token stopped `evaluate` with "the two do not belong together".

**Cause.** Any id beyond the model's rows was taken to prove a wrong tokenizer.

**Fix.** Added tokens that have no row are left out of the text. An ordinary token with no row still stops it.

**Test.** The last in `tests/operator/test_evaluator_text.py`.

**Cost.** None.

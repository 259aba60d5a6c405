# A tokenizer in Llama 2's form gave no word scores

**Found by.** A model trying other projects' bug reports.

**How it showed.** 900 English words had no Word 1 or Word 3.

**Cause.** Its normaliser puts a space before every text, so each trial word came as a lone space and the word. That looked like a tokenizer whose every piece begins a word.

**Fix.** Lone spaces are left out of a trial.

**Test.** `tests/client/test_training_vocabulary.py::test_a_tokenizer_that_puts_a_space_before_every_text_has_word_scores`.

**Cost.** None.

# Word 3 was Word 1 for a model of letters

**Found by.** A model trying other projects' bug reports.

**How it showed.** The model gave three words 99% together, and both scores were 31.8%.

**Cause.** The strip gave each first token one place, and every word began with the lone space.

**Fix.** A first token with no letter [shares out its places](../whole-words.md#a-model-of-letters). We first built leaving the figures out, which also lost a Word 1 that was right.

**Test.** `tests/client/test_training_vocabulary.py::test_a_model_of_letters_has_three_words_in_its_strip`, and `tests/phone/test_text.py` for the library.

**Cost.** Not measured.

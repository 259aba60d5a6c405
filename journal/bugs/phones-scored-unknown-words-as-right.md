# An app written as in the manual scored unknown words as right

**Found by.** A model trying other projects' bug reports.

**How it showed.** On text of only unknown words, phones gave a loss of 0.39 and Top 1 of 95%, and `evaluate` 7.41 and 0%.

**Cause.** The library knew the unknown token and the start token only if the app passed them, and the manual's app passed neither. It also trained without the start token.

**Fix.** `kit` reads the tokenizer, and stores each token's kind and the start. They are bytes, which the library of 0.5.0 ignores, so the format stays 1. Two facts depend on the text, and the library works them out: whether the end of text stands for an unknown word, and how many spaces were left by words that the tokenizer dropped. With a kit of 0.5.0 and no kinds from the app, it sends no score, and says why.

**Test.** `tests/phone/test_text.py::test_the_kit_has_all_that_scores_need_of_the_tokenizer`, and the test of a kit without kinds.

**Cost.** A byte a token. An upgraded cluster needs `layerfold kit` again. Words' lengths still come from the app, since loose bytes must be decoded to tell a letter from a quotation mark.

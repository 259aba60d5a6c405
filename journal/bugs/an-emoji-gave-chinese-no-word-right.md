# One emoji gave Chinese text 0% of words

**Found by.** A model trying other projects' bug reports.

**How it showed.** 980 signs with Top 1 of 99.7% had word scores of 0%, which halved the overall figure.

**Cause.** Known signs were left out, and each unknown token was a missed word. So only misses were left.

**Fix.** An unknown token after such a sign is no word, and there is no figure unless the words outnumber the tokens of scripts without spaces.

**Test.** `tests/client/test_training_vocabulary.py::test_text_without_spaces_has_no_word_scores_for_an_odd_sign`, and `tests/phone/test_text.py`.

**Cost.** A few English words in Chinese text no longer get a figure.

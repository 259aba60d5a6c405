# A bare mark was a word

**Found by** a model following the tutorial, and one testing suggestions.

**How it showed.** After a keycap emoji, its last mark was the begun word, and all three suggestions started with it. After a decomposed accent and a space, the first suggestion was the accent.

**Cause.** A word could begin with any mark but two.

**Fix.** A word begins with a letter, in the library and in the Python client's scores.

**Test.** `check_the_manual_key_by_key` in `tests/phone/test_suggestions.py`.

**Cost.** None.

# A refused `init` left a model

**Found by.** A model testing shipping and several models.

**How it showed.** A name that had spent its budget was refused, and stayed listed as unfinished. Its phones heard `unavailable`.

**Cause.** A model is listed before its files are written, and that check needs its manifest.

**Fix.** Any refusal after that point deletes the entry, if this `init` made it and no other has finished it.

**Test.** `test_a_refused_model_is_not_left_in_the_list` in `tests/operator/test_overtaken.py`.

**Cost.** Not measured.

**Tries and wrong guesses.** Moving that one check ahead would have left the others, which are repeated after the listing.

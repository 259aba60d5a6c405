# Short padded messages silence a phone (open)

**Found by.** A model testing the later fixes to key holders and budgets.

**How it shows.** After a turn with messages of eight words, both clients refused every new message of two to five as used, in 2 runs of 2.

**Cause.** A mark of a full stop, an end token and padding makes those two tokens used in every later row, which is over a quarter of a short one.

**How bad.** Such phones send nothing in masked rounds without a budget.

**Fix.** None yet. Untried: note no mark that is mostly one token.

**Test.** `tests/known_issues/scripts/masked_sums/short_padded_messages_silence_a_phone.py`, an expected failure.

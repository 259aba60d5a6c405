# Trained text could become held out at a file's ends

**Found by.** A model reading its own design of the phones' scores.

**How it showed.** It was never seen in a score. In a test whose file grows at one end and is cut at the other, tokens that had been trained on were later held out.

**Cause.** A passage's side comes from a hash of its first 8 tokens, so the last 7 of a file could start a held-out passage later. And a cut at the front gave the first passage a new hash.

**Fix.** A passage is held out only from its eighth token, and a file's first passage only if it is the whole file. The new held-out text is part of the old, so the upgrade itself leaks nothing.

**Test.** `test_no_trained_token_is_held_out_once_a_file_has_grown_or_lost_its_front`, in `tests/client/test_training_text.py`.

**Cost.** About 9% of the text is held out, not 10%, and less of short files. A file that is cut down to a single passage can still change sides.

**Tries and wrong guesses.** Hashing the 8 tokens before a passage would be simpler. It would move every boundary, and so leak an eighth of the held-out text once.

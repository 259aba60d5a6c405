# A file's second key was dropped

**Found by.** A model testing shipping and several models.

**How it showed.** `makers add` took a file of two keys, and phones of the second got `bad_token`.

**Cause.** The library reads a PEM file's first key, and ignores the rest.

**Fix.** A file with two public keys, or two private ones, is refused wherever one is read.

**Test.** `test_a_file_of_two_keys_is_refused` in `tests/operator/test_overtaken.py`.

**Cost.** A server whose settings name such a file does not start until it is split.

**Tries and wrong guesses.** None.

# An overtaken rotation left a maker no key

**Found by.** A model that sent commands through a proxy that held requests back.

**How it showed.** Two `makers rotate` both succeeded, and the maker's phones got `bad_token`.

**Cause.** It added a key, and then revoked those of a list that it had read before.

**Fix.** It is one request and one transaction.

**Test.** `test_a_rotation_is_one_change` in `tests/operator/test_overtaken.py`.

**Cost.** Not measured.

**Tries and wrong guesses.** None.

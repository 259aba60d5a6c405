# Reverting a masked round hid its comparison

**Found by.** A model checking a record of clients' requests against the promises.

**How it showed.** 75 phones found a version worse. After a `revert` in that round, `compare` said that too few had compared, and `release` asked nothing.

**Cause.** Such a round opens nothing, and no figures were stored as a finished result. Withheld rounds, lost keys and a private round sealed before an upgrade did the same.

**Fix.** A round that has no differences and left reports unread stores no result. `compare` then says that the round left none, and `release` asks.

**Test.** `test_a_comparison_that_phones_made_is_never_said_to_have_had_too_few` in `tests/simulation/test_masked.py`.

**Cost.** The comparison must be run again. Opening the scores instead would make `revert` wait for holders, which it is there to avoid.

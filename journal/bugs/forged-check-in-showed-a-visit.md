# A forged check-in showed that a phone had come

**Found by.** A model testing keys and privacy.

**How it showed.** Where few phones reach the low layers, a token with a wrong signature was told under a third of its earlier wait for exactly the five of ten phones that had checked in during the round.

**Cause.** The set of phones that are called back was read for a name whose token was not proven. The random part of a wait also went by the name, so a forger learned when the phone would return.

**Fix.** Only a genuine token is called back. The spread of a wait, and whether it is shortened, now go by the token's own bytes. The lot still goes by the name.

The answer's timing was [a second bug](check-in-timing-showed-a-lot.md).

**Test.** `test_a_forged_token_learns_neither_of_a_visit_nor_of_the_phones_wait` in `tests/simulation/test_check_in.py`.

**Cost.** One more hash for each check-in, and a signature check for each that claims a rare reach. A phone with a new token gets another spread.

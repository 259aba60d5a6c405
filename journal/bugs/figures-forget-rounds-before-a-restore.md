# A maker's figures left out the rounds before a restore

**Found by** a model using the product from its manual.

**How it showed.** `receipts` listed rounds 1 to 3 and the new one, and `figures` only the new one.

**Cause.** It took the ten numbers below the open round's.

**Fix.** `Archive.last_entries` follows a manifest's `previous` across a jump.

**Test.** `test_a_rescue_skips_the_numbers_of_lost_versions_whatever_the_clock` in `tests/operator/test_rescue.py`.

**Cost.** One more read after a jump.

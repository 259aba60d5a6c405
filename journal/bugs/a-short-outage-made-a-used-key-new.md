# A pause of two holders let a third keep a maker out for good

**Found by** a model checking a record of masked rounds against the promises.

**How it showed.** One holder of nine did not list a key that was in use. Two others were paused while one round opened. After their return the maker sat out every round.

**Cause.** A key was in use only if the last terms had it, and a new key needs every holder.

**Fix.** The record of the terms carries on the ids of all keys in use. One leaves that list when it is revoked, or when more holders have dropped it than a round can spare.

**Test.** `test_a_key_that_sat_out_one_round_is_still_in_use` in `tests/simulation/test_holder_faults.py`.

**Cost.** 17 bytes for each key, in the ledger.

**Tries and wrong guesses.** Keeping every key that terms ever had let one back in early after all holders had dropped it, which an existing test caught.

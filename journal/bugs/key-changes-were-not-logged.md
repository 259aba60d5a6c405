# Changes of keys were in no log

**Found by.** A model that ran the system as an operator would.

**How it showed.** `keys adopt` replaced the operator's key, and no server's log named the new one.

**Cause.** Only the routes logged changes, and these commands write straight to the ledger.

**Fix.** Each aggregator logs `in_force` with what it reads of the keys, the pause and any loss: all of it when it starts, and then each change. Two changes between two reads show as one. `nodes forget` only deletes a note, and is still not logged.

**Test.** `test_a_key_that_is_written_straight_to_the_ledger_is_logged` in `tests/operator/test_own_keys.py`.

**Cost.** None.

# A masked upload was refused for good, and then counted

**Found by** a model checking a record of masked rounds against the promises.

**How it showed.** A voucher's key was revoked, and 35 s later the upload got `bad_token`, which is final. The operator added the key again, and the same bytes got a receipt under the same ticket.

**Cause.** [An earlier fix](revoked-keys-voucher-spoiled-a-bucket.md) made a final refusal of a fact that can change within a round, by one process's timer.

**Fix.** Such a voucher gets `key_revoked` until the round is sealed, as a token does. The next round's terms lack the key, and there the refusal is final. The timer is gone.

**Test.** `test_a_voucher_gets_no_final_refusal_while_its_key_could_come_back` in `tests/simulation/test_holder_faults.py`.

**Cost.** Such a phone may send its body again every 30 s until the round ends, and learns of its bad voucher a round later.

**Tries and wrong guesses.** The simulation's checker had objected to that very answer, and the earlier test switched the checker off around it. It was right.

# After a rescue, `check-receipts` called true receipts unsigned

**Found by** a model testing the operator's tools.

**How it showed.** The surviving disk had missed `keys replace`. A later round was kept, and its receipts were "NOT SIGNED by the cluster".

**Cause.** The key that signed them was only on the lost disks, and the new keyring names the one before it for those rounds.

**Fix.** A proof says whether its round is one that a rescue found beyond its ledger. A receipt that is in that round's signed record then passes, as one with no signature does. One that is not in the record must still be signed.

**Test.** `test_receipts_are_not_disowned_when_a_rescue_lost_their_key` in `tests/operator/test_rescue.py`.

**Cost.** For such a round, a damaged signature on a true receipt goes unremarked.

**Tries and wrong guesses.** Passing every receipt that is in the record is less code, but `check-receipts` promises to name a badly signed one. The lost key cannot be found again, since an Ed25519 signature does not give its public key.

# A counted phone was told `bad_ticket` after a new seal key

**Found by.** A model testing the operator's tools.

**How it showed.** After `replace-seal-key --lose-updates` in a private round, a phone with a receipt got the final `bad_ticket`, and the version then counted it.

**Cause.** A proof that failed in the open round was taken for forged.

**Fix.** A proof ends with its key's fingerprint. One from another key gets `no_longer_known`.

**Test.** `test_a_ticket_from_before_a_new_seal_key_gets_no_final_refusal` in `tests/simulation/test_privacy.py`.

**Cost.** A private ticket is 16 digits longer before its encoding.

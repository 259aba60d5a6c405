# A new seal key took back noise that was never added

**Found by.** A model testing the operator's tools.

**How it showed.** After `replace-seal-key` in a private period, two totals in a row held 1.7 deviations of noise in place of 1.0. Nothing leaked.

**Cause.** A round takes back most of the last one's noise by drawing it again, and drew it under the new key.

**Fix.** The account names the key's fingerprint. The first round under another key takes nothing back, since the old noise cannot be drawn. That only lowers the shifts that the account has paid for.

**Test.** `test_a_new_seal_key_takes_back_no_noise_that_it_did_not_draw` in `tests/simulation/test_privacy.py`.

**Cost.** The last round's noise under the old key stays in the weights.

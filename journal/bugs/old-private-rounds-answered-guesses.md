# Old private rounds answered guessed digests

**Found by.** A model that followed the other testers' leads.

**How it showed.** Release 0.2.0 ran private rounds, a plain one and private ones again. After the upgrade and `keys replace`, an old backup's ticket key still told which phone had sent zeros in round 1.

**Cause.** A ticket needed no proof if its round was listed as unprotected. For 0.2.0 that list has everything before the last private run, which is cautious for the account and the opposite here.

**Fix.** Such a ticket is marked as unproven, and gets `no_longer_known` if the stored receipt is blinded. The list itself is [shortened where old manifests allow](old-private-rounds-listed-as-unprotected.md).

**Test.** `test_a_private_round_that_is_listed_as_unprotected_answers_no_guess` in `tests/simulation/test_privacy.py`.

**Cost.** None.

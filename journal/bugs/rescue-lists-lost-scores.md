# A rescue listed a file of scores that was gone

**Found by** a model trying to break the new rescue.

**How it showed.** The surviving disk had a version's manifest and not its scores. Every `backup` then failed.

**Cause.** An entry had flags for weights, state and receipts, and always claimed its scores.

**Fix.** The rescue clears a new flag, `has_scores`.

**Test.** `test_a_rescue_that_lost_a_file_of_scores_can_be_backed_up` in `tests/simulation/test_backups.py`.

**Cost.** One more field in each entry.

**Tries and wrong guesses.** The gap was noticed when the rescue was written, and passed over on the guess that scores always land with their manifest.

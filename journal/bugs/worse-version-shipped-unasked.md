# A version that phones found worse shipped with no question

**Found by.** Three models, one for each way: one reading the code, one checking a record of clients' requests, and one testing backup and recovery.

**How it showed.** `promote` or `release N` exited with 0 and no question once another comparison had been run, once retention had taken the comparison's round, after a restore, or while storage was down.

**Cause.** Only the last comparison was known, in the config, and a restore cleared it. Its result was in a file of a later version, which retention took. And a result that could not be read was given as no result.

**Fix.** A comparison that is replaced is noted in its candidate's entry, in the same transaction. Retention, a backup and a rescue keep a round's entry, manifest and scores while its candidate has weights (`protocol/scored.py`). A restore keeps the last comparison, and a rescue finds forgotten ones in the scores of the versions that it recalls. A result that cannot be read says so, and the commands then ask. A maker's verdict stands until that maker judges the same pair again, so a comparison with too few phones hides nothing. A version that takes another's weights, by `revert`, a restore or a rescue, takes its comparisons too.

`status` warns when the last scores cannot be read, and a maker's figures say "try again" while storage is out of reach.

**What did not work.** Copying the verdict into the candidate's entry when its round is published was the first plan. It would have put another guard on every publication, and done nothing for a comparison that 0.3.0 had finished.

**Test.** The last four tests of `tests/operator/test_scores.py`, and `test_a_rescue_recalls_the_comparisons_that_the_ledger_forgot` in `tests/operator/test_forgotten.py`.

**Cost.** A manifest and a scores file stay for each such comparison, at most eight for a pair of versions.

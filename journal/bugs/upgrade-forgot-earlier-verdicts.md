# A version that release 0.3.0 had found worse shipped unasked

**Found by** a model testing the operator's tools.

**How it showed.** On 0.3.0, phones found version 2 worse, and then compared another pair. After the upgrade `release 2` asked nothing.

**Cause.** 0.3.0 kept only its last comparison in the ledger, and nothing filed the earlier ones under their versions.

**Fix.** Before it prunes, the leader reads the scores of each version of 0.3.0 and files what they compared. The ledger key `searched` notes how far it got.

**Test.** `test_a_verdict_that_an_earlier_release_forgot_is_found_in_its_round` in `tests/operator/test_scores.py`.

**Cost.** Two small reads for each old version, once, and again after a restore. The search begins about five seconds after an aggregator leads, and at first a `release` before its end could miss such a verdict. Now the request for a version's comparisons finishes the search itself. The test covers that too.

**Tries and wrong guesses.** Two other ways were weighed and not built. Searching at each `release` has no bound, and retention would delete the evidence. Marking each entry as done would make every storage node read all entries again after each batch.

# An upgraded private round stayed open

**Found by.** A model testing the operator's tools.

**How it showed.** A cluster of 0.4.0 closed private rounds of 12 phones at the deadline. After the upgrade and `simulated_phones=true`, as the changelog says, the open round waited for 521 phones. `end-round` applied none of its 12 acknowledged updates.

**Cause.** The guard against thin rounds was applied to a round that a release without it had opened.

**Fix.** A round that was opened before ledger format 5 has no least number of phones.

**Test.** `test_a_round_that_opened_before_there_was_a_least_number_does_not_wait_for_it` in `tests/simulation/test_thin_rounds.py`.

**Cost.** That one round is paid for however thin it is, as it would have been without the upgrade.

**Tries and wrong guesses.** None.

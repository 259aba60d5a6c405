# A receipt signed after a rescue was then dropped

**Found by** a model following up other testers' leads.

**How it showed.** Between `declare-lost` and `resume`, a phone with an old ticket got a signed receipt. `resume --last-version N` dropped its round.

**Cause.** The pause stopped closes and invitations, but not uploads, and the round's fate was decided only at `resume`.

**Fix.** The rescue drops the old round before any aggregator serves, and nobody holds a ticket for the new one. A cluster that release 0.3.0 left paused still has its old round, so uploads there are told to try again.

**Test.** `test_a_rescue_publishes_nothing_before_the_operators_word` in `tests/operator/test_rescue.py` checks that the old round is dropped and its receipts listed, under both releases.

**Cost.** None beyond the dropped round.

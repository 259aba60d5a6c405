# `simulate` reported a miscount after an interrupted run

**Found by** a model using the product as a new operator would.

**How it showed.** "the manifest counts 103 phones, and these hold 58 receipts", and a failure. After an outage that looks like double counting.

**Cause.** The check took its own phones for all of the round's.

**Fix.** If the manifest counts more phones than hold a receipt, `simulate` fetches the makers' lists of receipts. Counts, weights and quorums are then checked over both sets of phones, and totals on the layers that only its own trained. It says which layers it could not recompute.
A phone that this run played, in that round or the one before, never explains a count. The exception is a round that had begun before the run, which an earlier run may have played with the same phones.

Two simpler fixes were left out. Skipping the check of such a round would check nothing just after a crash. Subtracting the count that `status` gave at the start would miss uploads that were still in flight.

**Test.** `test_a_round_that_had_begun_is_verified_and_the_others_are_noted` in `tests/sim/test_fleet.py`, and `test_only_a_phone_that_cannot_be_the_fleets_own_explains_a_count` in `tests/sim/test_payloads.py`.

**Cost.** One request for each maker, only in such a round.

# Late phones' scores are left out of a masked comparison

**Found by** a model recording requests under faults, once in five storms.

**How it showed.** Two makers' points had 27 of 29 and 25 of 28 scores. Every update was applied.

**Cause.** Two fixes meet. A round that waits only for late comparisons [gives no more of them](a-comparisons-wait-began-again-with-each-leader.md), but it still invites phones. Under masks those few send another kind of report, which [gets no bucket](a-masked-comparison-left-scores-out.md) if under ten send it.

**Fix.** Under masks without a budget, a round with a comparison invites nobody once it is past its deadline and nothing but comparisons or its turn holds it. That includes a phone that asks again. A round that then needs phones after all still takes them without the comparison, since it could not close otherwise.

**Test.** `test_a_round_that_waits_only_for_comparisons_invites_no_phone_without_one`, in `tests/simulation/test_masked_comparisons.py`.

**Cost.** Those few phones train in a later round.

# A thin private round was paid for, and threw its updates away

**Found by.** It was known from the design of [idle rounds](../useless-budgets.md). A model testing masked rounds showed it.

**How it showed.** A fleet of 510 phones had one turn each in four rounds. The last 60 got receipts in the fourth, which spent budget and changed nothing.

**Cause.** A round below the least number of phones releases nothing, so that no budget is wasted on it. But once the fleet is out of turns such a round is paid for anyway, to move the period on. Withholding it then saved nothing.

**Fix.** It releases every layer that has its quorum, which is the same as in a full round.

**What remains.** If no layer has that, the round still passes idle, and its phones' updates are counted and not applied. It cannot stay open, since nobody gets a turn until the period moves.
Inviting nobody would spare those phones. But a fleet that has outgrown its `fleet` setting would then idle, and pay, through rounds that it could fill.

**Test.** `tests/simulation/test_thin_rounds.py::test_a_fleet_that_is_out_of_turns_as_a_later_gap_begins_goes_on_with_any_layer_at_q`.

**Cost.** Those phones use a turn. The effect on learning was not measured.

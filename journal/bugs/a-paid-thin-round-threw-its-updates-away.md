# A thin private round was paid for, and threw its updates away

**Found by.** It was known from the design of [idle rounds](../useless-budgets.md). A model testing masked rounds showed it.

**How it showed.** A fleet of 510 phones had one turn each in four rounds. The last 60 got receipts in the fourth, which spent budget and changed nothing.

**Cause.** A round below the least number of phones releases nothing, so that no budget is wasted on it. But once the fleet is out of turns such a round is paid for anyway, to move the period on. Withholding it then saved nothing.

**Fix.** It releases every layer that has its quorum, which is the same as in a full round.

**The second fix.** If no layer had that, the round still passed idle, with its phones' updates counted and not applied. Now only a round with no receipt passes idle. One with a receipt stays open until a layer has Q, as any round does, and `status` says why.
Since nobody gets a turn until the period moves, such a round must seldom begin. So an aggregator invites nobody until Q phones for each layer, all with a turn, have asked it. Inviting nobody at all would make a fleet that has outgrown its `fleet` setting idle, and pay, through rounds that it could fill.
If those phones then vanish, the round waits for `end-round`. `test_a_round_below_q_stays_open_and_invites_though_the_fleet_is_out_of_turns` tests it.

**Test.** `tests/simulation/test_thin_rounds.py::test_a_fleet_that_is_out_of_turns_as_a_later_gap_begins_goes_on_with_any_layer_at_q`.

**Cost.** Those phones use a turn. The effect on learning was not measured.

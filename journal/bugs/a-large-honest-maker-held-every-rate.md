# A large honest maker held every rate for good

**Found by.** A model testing the learning rule on real servers.

**How it showed.** One of nine makers had 35% of the phones, and three times the examples on each. No rate ever rose, 40 rounds gained 0.89 nats against a twin's 1.84, and `status` said nothing. The same happened to an honest maker when another large one was rightly cut.

**Cause.** No rate could rise while a maker had over 1.5 times its share of the phones, and over half of a layer. That was meant to last until the cut took hold, but the cut stops at three times a fair part. A maker between the two stayed there.

**Fix.** The hold is deleted. It is older than the bounds on feedback, which already keep any one maker from raising a rate. Rates are still held while outsized norms carry weight, and `status` names that maker. The step still shrinks above `max_maker_share`, and a cut maker's phones no longer count in that. The two cases now gain 1.83 and 1.79, against their twins' 1.85 and 1.82.

**Test.** `test_an_honest_maker_with_most_of_the_weight_holds_no_rate` and `test_a_maker_that_is_cut_leaves_its_part_of_the_step_to_the_others`, in `tests/learning/test_unequal_makers.py`.

**Cost.** In the one round before its cut, a maker that crowds a layer may see the rate rise by a step.

**Tries.** We thought of ending the hold once the cut has settled. That is one round, so it would hold nothing.

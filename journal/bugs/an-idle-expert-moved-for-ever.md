# A tensor with no gradient moved for ever

**Found by.** A model testing learning and exports.

**How it showed.** An expert got deltas of zero from every phone after round 60. Its distance from its best went from 0.19 to 0.88 in 100 rounds, and to 1.96 in 200.

**Cause.** Muon orthogonalises the momentum, which undoes its decay. The last direction was repeated at the layer's full rate. For the same reason a fall in the phones' rate left the old momentum in charge for dozens of rounds.

**Fix.** Before each step, a strip's momentum is cut to 4 times the length of the round's mean, and dropped in rows and columns where the mean is all zero. Those are how an idle expert shows when experts share one tensor. The mean is taken before damping, or a maker could wipe the momentum by setting damping off. The manual and both checkers follow.

**Test.** `test_an_expert_that_gets_no_more_tokens_rests_however_the_experts_are_stored`, `test_the_memory_of_far_larger_deltas_does_not_steer_for_long` and `test_both_checkers_follow_the_step_through_zeros_and_sudden_falls`, in `tests/learning/test_optimiser.py`.

**Cost.** A few more passes over each block in a close. A tensor that has a gradient only now and then gains nothing from momentum.

**Tries and wrong guesses.** Skipping a strip whose mean is zero was the first idea. It misses fused experts, and deltas that are tiny but not zero.

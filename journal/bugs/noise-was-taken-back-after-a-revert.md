# Noise that a revert had discarded was taken back

**Found by** a storm in the simulated cluster, once other changes had reshuffled its seed.

**How it showed.** Two private rounds were reverted after their seals. The third took back the second's draw, which had never reached the weights. That leaves about one more draw of each maker in them for good. Privacy was not harmed, since the proof lets the operator choose what is taken back.

**Cause.** The learning state lists the draws that reached the weights. Release 0.6.0 kept no list, so an empty one was read as "unknown", and holders then took back their last draw that had a plan. A revert to a version from before any noise also gives an empty list.

**Fix.** The list is unknown only if it is empty and the base version's own round stepped a layer, which only 0.6.0 can have left. If the last round of 0.6.0 stepped nothing, one draw now stays in the weights.

**Test.** `test_a_revert_after_the_seal_is_paid_for_and_its_noise_is_not_taken_back`, in `tests/simulation/test_noised.py`. The test before it had asserted the wrong behaviour: that a draw is taken back after a revert has discarded it. The storm passes at the commit where it failed, with only this fix.

**Cost.** None.

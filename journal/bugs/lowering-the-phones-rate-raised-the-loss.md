# Lowering the phones' rate raised the loss, and then stalled the head

**Found by.** A model following the manual as a new customer, with 15 phones that trained a small GPT-2.

**How it showed.** `recipe.rate` went from 1e-3 to the default 3e-5 after round 60. The held-out loss rose from 3.600 to 3.650 in six rounds, and was back only at round 79. By round 90 the head's step had fallen from 0.29 to 0.02. A fall of ten times cost 0.018, and one of three times 0.003.

**Cause.** Momentum and variance are in the units of the phones' deltas, and the servers' step is meant not to depend on those. After the fall the old momentum outweighed the new means, so layers went on in an old direction with nothing to correct them. Then the old variance, which loses 1% a step, divided the head's steps by thirty.

**Fix.** At a layer's first step after the rate has fallen by `r`, momentum is multiplied by `r` and variance by `r²`. The manifest states that factor as `shrinking`, and both checkers follow it. A run whose rate never falls is unchanged to the bit.

On generated text, with 64 phones and a change at round 60, one run each:

| Excess loss at round | 58 | 66 | 80 | 100 |
|---|---|---|---|---|
| No change | 0.3228 | 0.3170 | 0.3136 | 0.3061 |
| A fall of 33 times | 0.3228 | 0.3327 | 0.3203 | 0.3095 |
| The same, scaling only the head's state | 0.3228 | 0.3279 | 0.3172 | 0.3074 |
| The same, scaling every layer's | 0.3228 | 0.3171 | 0.3132 | 0.3069 |
| Scaling it, though the phones kept a rate of their own | 0.3228 | 0.3191 | 0.3160 | 0.3065 |
| A rise of 30 times, with no scaling | 0.3228 | 0.3172 | 0.3145 | 0.3074 |

So a rise seemed to need nothing, [which was wrong](a-mistyped-rate-lengthened-the-heads-steps.md), and apps that ignore the recipe lose little.

**Test.** `tests/learning/test_optimiser.py`: `test_lowering_the_phones_rate_leaves_the_steps_as_they_would_have_been`.

**Cost.** The manifest, the learning state and the close's rules in the ledger each gain one field for a layer, within their formats. A fall in the first round after an upgrade from 0.3.0 is not followed, since that release stored no rate.

**Tries that failed.** The first fix stored nothing, and scaled only in the round of the fall. The finder showed that it missed a layer that was below Q just then, and a model checking the manual that such a step could not be recomputed from the manifests.
Our first trial went from 3e-5 to 9e-7, and there scaling made things worse: 0.362 at round 100, against 0.319 without. We take it that such deltas are lost in the rounding of float32 weights, and that the stalled head had hidden it. We did not confirm that.
A rule that reads the fall from the means alone would need no setting, but one quiet round would set it off.

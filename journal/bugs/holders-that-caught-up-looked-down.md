# Holders that were catching up looked down (partly open)

**Found by** a model that traced [slow closes of 32 masked models](../masks-at-scale.md#32-models) after every server was killed.

**How it showed.** `status` listed five models as `stalled`. It said that all nine holders were awaited, with "no answer", and that their makers should bring them back. All nine were up and working, and the rounds were published within 30 s with no help. An operator who restarted them would have begun the wait again.

**Cause.** A restarted holder has no envelopes, so the close sends it the round again. `Holders.shares` tries for 10 s at a time. It took any holder that had not finished by then for one that had not answered.

**Fixed.** If the holders that are being sent envelopes would be enough, the message says that, and to leave them running. A second run of 32 models showed the new words.

**Test.** `test_holders_that_are_being_sent_a_round_again_are_not_said_to_be_down`, in `tests/holder/test_faults.py`, which failed before the fix. What follows has no test.

**Still open.** `Keys._shares` turns every such try into `Awaiting`, and `diagnosis.is_stalled` takes any `Awaiting` to need an operator. So `stalled` is true until the holders have caught up, and `LayerfoldRoundStalled` would page if that took two minutes. No close here took over one. A round of 200,000 might, and was not tried.

**The fix to make.** Raise a kind of `Unavailable` of its own from a try in which enough holders took at least one batch. Carry it in the beat apart from `awaits`, so that `status` has its words and `is_stalled` passes over it. A try that delivers nothing must still count as stalled.

**Also seen.** A reducer that is overtaken by the publication logs `holder_failed` against sound holders, with "round 1 is published": 21 and 25 times in the two runs. `Link._supply` notes the reducer's own failed read as the holder's trouble, which the next answer clears. It should raise that one without noting it.

# Holders that were catching up looked down

**Found by** a model that traced [slow closes of 32 masked models](../masks-at-scale.md#32-models) after every server was killed.

**How it showed.** `status` listed five models as `stalled`. It said that all nine holders were awaited, with "no answer", and that their makers should bring them back. All nine were up and working, and the rounds were published within 30 s with no help. An operator who restarted them would have begun the wait again. Reducers also logged `holder_failed` against sound holders, with "round 1 is published", 21 and 25 times in two runs.

| Cause | Fix |
|---|---|
| A restarted holder had no envelopes, so the close sent it the round again. | It [keeps what it has checked](../holders-keep-what-they-checked.md) on its disk. A power cut or an old disk can still cost it some. |
| `Holders.shares` tries for 10 s at a time, and took a holder that had not finished for one that had not answered. Every such try became `Awaiting`, which `is_stalled` takes to need an operator. | A try in which enough holders are taking envelopes raises `CatchingUp`. The beat carries that apart, so `status` has words for it, and the round is not stalled. |
| After 5 s the two spare holders were asked too, and each had to be sent everything. | They are not asked while enough of the others are catching up. |
| `Link._supply` noted the reducer's own failed read as the holder's trouble. | It raises `Unread`, and notes nothing. The message says that the envelopes cannot be read, and no longer names holders. |

A holder counts as taking envelopes for 50 s after its last batch, since a batch may take 25 s on a slow link. We first counted the batches of each try, but then a slow link would look stalled in two tries of three. A holder that has been sent the round five times over no longer counts, since it keeps losing them.

**Tests.** In `tests/simulation/test_holder_restarts.py`, `test_a_round_is_not_stalled_while_holders_take_what_they_lack` and `test_a_close_sends_nothing_again_to_holders_that_all_restarted`. In `tests/holder/test_faults.py`, `test_a_read_that_fails_in_the_aggregator_is_not_the_holders_trouble`. All three failed before. `test_a_round_is_stalled_once_no_envelope_gets_through` holds the other side.

**Cost.** One more field in a beat, which is left out while it is false. If envelopes stop arriving, `status` takes up to a minute to call the round stalled.

# A stuck round kept other models from their terms

**Found by** a model testing masked rounds under faults.

**How it showed.** One holder was down, and two [waited to stop](a-routine-restart-stalled-a-masked-round.md) for a paused round that had receipts. No other model could open a masked round for 15 minutes.

**Cause.** New terms do not count on a holder that is stopping, and the paused round never let those go.

**Fix.** A round that is paused, or two minutes past its deadline and its wait for a quorum, marks its holds as giving way. A leader whose terms lack only stopping holders asks those for way, and they then ignore such holds for 30 s. The stuck round keeps its updates, and closes once every holder answers.

| Other options | Why not |
|---|---|
| Count stopping holders in new terms | Their waits would run out in the middle of healthy rounds, which would then stall with no limit. |
| A paused round never holds anybody | With one model, it would stall for nobody's sake. |
| Seal the paused round, and take the votes first | That ends a round which the operator paused, and drops its small buckets. |

A round that is on time still holds them, so another model can wait for as long as that round lasts. With two holders away, any restart stalls some round, and the wait is the lesser harm.

**Test.** `test_a_stuck_round_lets_holders_stop_once_another_model_awaits_its_terms`, in `tests/simulation/test_holder_restarts.py`.

**Cost.** An operator can make a stopping holder stop sooner. It could already, by letting it go.

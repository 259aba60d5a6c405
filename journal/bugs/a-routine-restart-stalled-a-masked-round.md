# A routine restart of a holder stalled a masked round

**Found by** a model testing masked rounds under faults.

**How it showed.** One holder of nine was down, and two others were restarted with their own disks. The round then waited until the first was back. Nothing had warned those two makers.

**Cause.** A restarted holder's vote [counts only when every holder votes](../masks-one-plan.md#the-rule), and that rule cannot be loosened. Holders do not know of each other, so none could tell that its restart was one too many.

**Fix.** While a holder is away, the leader asks the others not to stop. One that then gets SIGTERM says so in its greeting, and goes on working. The leader lets as many go as the round can spare. The rest stop when the round is published or the absent holder is back, or after `stop_wait_s`.
New terms treat a holder that is stopping as away, so the next round does not hold it again. A round with no receipt ends at once if a holder waits for it. `status` says how many more may restart.

**Test.** `tests/simulation/test_holder_restarts.py`, and `tests/holder/test_stopping.py` with a real process.

**Cost.** While a holder is away, each of the others gets one more call every 4 s, and a stop can take up to 15 minutes. An operator can cause that delay at will, and a second signal ends it. While three holders are down or waiting to stop, no model gets new terms, so one model's slow round can delay the others for that long.
Crashes still stall a round, and so does a holder that fails after two others have restarted.

**Tries and wrong guesses.** The first design held holders only once no restart could be spared. Two that were stopped within one look of the leader would then each have taken the last place.
Holding them also while all nine answer would keep room for a later failure, but a rolling restart would take nine rounds.
At first an empty round held holders too. A model testing this showed that a quiet model then kept a busy one from getting terms. Counting stopping holders in new terms would end all such delays, but overlapping rounds would then hold them until their time ran out, and a stall with no limit would follow.

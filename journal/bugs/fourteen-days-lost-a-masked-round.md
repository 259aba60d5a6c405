# A pause of fifteen days lost a masked round's updates

**Found by** a model testing masked rounds under faults. A second model found that the first fix did not hold.

**How it showed.** A round had 20 receipts when it was paused. Its holders restarted on each of fifteen days, and all 20 updates were then dropped as `no_key`. After the first fix, this still happened in three runs of four.

**Cause.** Holders deleted box keys by count, whatever rounds were open. The first fix had the leader ask them to keep a round's key, but only at its next look after the first receipt, up to 4 s later.
So the receipt came before the promise. If the holders or the leader stopped in between, or the round was sealed that soon, nothing kept the key. There were two smaller gaps:

- A holder had one promise for each model, so a former leader's late request replaced the open round's.
- The leader never asked a holder twice, though one that restarts from an old disk has the key without the promise.

**Fix.** The leader stores a round's terms only once as many holders have synced the promise as a plan needs votes. No phone can upload before that. It asks the others as soon as they answer, and asks again after each restart.
A holder keeps a promise for each set of terms. One ends when that round or a later one of its model is finished, or when `open_round_keys` more keys have come and gone.

**Test.** `tests/simulation/test_kept_keys.py`, whose three tests all failed before, and `tests/holder/test_kept_keys.py`.

**Cost.** One more call, with one `fsync` at each holder, before a round's terms. An operator can have a day's key kept for 104 days and not 14, so five holders' disks give that day's updates away for longer. A round that is left open with no receipt now does that too. Each maker sets the bound.

**Tries and wrong guesses.** With no bound, an operator could have every key kept for ever. The first fix waited for a receipt so that an empty round would keep no key, and its test called the holder directly, so it never saw when the leader asked.

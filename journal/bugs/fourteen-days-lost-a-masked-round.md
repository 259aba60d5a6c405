# A pause of fifteen days lost a masked round's updates

**Found by** a model testing masked rounds under faults.

**How it showed.** All 20 were dropped as `no_key`.

**Cause.** Holders deleted box keys by count, whatever rounds were open.

**Fix.** Once a round has counted a phone, the leader asks each holder to keep its key. It lasts until the round is finished, the model's next has counted one, or `open_round_keys` more keys have come and gone.

**Test.** `test_an_open_rounds_key_outlasts_the_others_within_a_bound` in `tests/holder/test_server.py`.

**Cost.** An operator can have a day's key kept for 104 days and not 14, so five holders' disks give that day's updates away for longer. Each maker sets the bound.

**Tries and wrong guesses.** With no bound, an operator could have every key kept for ever.

# A restart while a holder was away left its noise in the weights

**Found by.** A model mending [a paused holder's noise](a-paused-holder-left-noise-in-the-weights.md), by reading.

**How it showed.** A holder missed a close, and the leading aggregator restarted before it came back. Its next draw took nothing back.

**Cause.** The holder needs the votes of the last round that opened its noise, and only the leader's memory had them.

**Fix.** They are stored for each maker, in the transaction that stores the votes.

**Test.** `test_a_holder_that_missed_a_close_and_a_round_still_takes_its_last_noise_back[True]` in `tests/simulation/test_noised.py`.

**Cost.** About 2 kB in the ledger for each maker, rewritten each round under a budget, and one more read before each draw.

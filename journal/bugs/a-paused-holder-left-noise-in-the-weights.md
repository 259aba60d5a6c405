# A holder that missed one round left a draw of noise in the weights for good

**Found by** a model following up leads on masks with a budget.

**How it showed.** Phones sent zeros, and two holders of five were paused in turn. After ten rounds the weights held several draws of noise, where about one is due.

**Cause.** There were three. A holder took back only the draw of the place just before. It needs the votes of that draw's round, and was sent only the last round's. And a holder that woke drew for a request that had waited in its socket, or just before a seal, so that it later took back a draw that was never added.

**Fix.** Across g places a holder takes back λ^g, rounded down, which [the proof](../holders-noise.md#the-proof) covers as it stands. The request has the votes of the last round that opened its noise. The leader greets a holder before it asks, and a close waits up to 10 s for noise that is already drawn.

**Test.** `test_a_holder_that_missed_rounds_takes_back_as_much_as_those_rounds_would_have_left`, and the two tests on a missed close and a slow draw in `tests/simulation/test_noised.py`. On real servers the weights then held 1.2 draws.

**Cost.** One more greeting for each holder and round. An aggregator that has restarted lacks those votes, and a holder that is frozen between its greeting and the seal still leaves a draw. [A later fix](a-draw-that-was-never-added-was-taken-back.md) ended the second, and removed the close's wait.

**Tries and wrong guesses.** With only the first cause mended, the unit test passed and real servers still had 3.4 draws.

# Masked rounds stopped while the leader alone could not reach the holders

**Found by** a model testing masked rounds under faults.

**How it showed.** With three aggregators and nine holders, the leader's packets to the holders were dropped. The next round invited nobody for as long as the cut lasted. Another aggregator's `status` said that all nine were awaited, and that all nine were ready.

**Cause.** Only the leader draws up terms, fetches noise and opens the scores. A wait for another party was taken to be the same on every aggregator, so the leader kept its place.

**Fix.** A beat names the holders that its sender waits for and does not hear. The others greet the holders while the leader's beat names any. One that hears a named holder at three looks in a row takes the lead, and waits one more look for each holder that it misses itself: `aggregator/masking/relief.py`.

**Test.** The first four in `tests/simulation/test_holder_faults.py`: at the opening, before and after the votes, for one maker's noise, and with holders that nobody reaches.

**Cost.** No call is made while the leader hears its holders. An aggregator that stays cut off is still given layers, which the leader takes over after `flush_s` or more in each close.

**Tries and wrong guesses.** These were weighed and not built. A leader that retires needs no new field, but its sums are replayed and its uploads fail, again and again while holders are really down. Taking the lead only with a higher count of holders fails for noise, where the one holder that matters may be the only difference.

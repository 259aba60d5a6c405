# The parts of a sum had no bound

**Found by.** Three models, two stressing the servers with very deep models and one following an earlier lead.

**How it showed.** With 1,024 layers, an idle aggregator refused every upload as `overloaded` for the rest of the round. With heavy updates, the replay of a killed aggregator's logs made a transaction of 2.1 MB, and its error ended each aggregator in turn.

**Cause.** A full 64-bit part was followed by a new one, so a layer's parts grew with its updates. The tally kept its commits small by refusing at 2,000 parts, a count that never fell. A replay had no limit at all.

**Fix.** A full 64-bit part carries its upper half into a third part. A layer has at most three, and six after a replay, so every share of the largest model fits one transaction. The tally's limit on parts is gone.

**Test.** `tests/learning/test_sums.py`, and `tests/aggregator/test_commit_size.py`, which now writes the largest replay too.

**Cost.** None. Readers already took parts with a shift of 32.

**Tries and wrong guesses.** Retiring the incarnation at 2,000 parts, and cutting a replay into several transactions, were the first ideas. Both leave memory unbounded, and the second gives up the one transaction that makes a replay happen once.

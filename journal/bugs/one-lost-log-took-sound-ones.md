# One lost log took its aggregator's sound ones with it

**Found by.** An audit's failing run, after which the manual was changed. A model testing the known bugs showed it on real processes.

**How it showed.** Of five commits, the third's log was on no disk. `end-round` gave up all five receipts, and no layer changed.

**Cause.** Losses were noted by owner, so the only count that could be checked was all of a share or none.

**Fix.** `Shares.salvage` takes each stored sum and log that is left, and checks them against the receipts of exactly those commits. A layer's result lists the commits that are missing. A stored replay notes the logs that it lacked.
If the counts do not match, the whole share is still given up. So is the whole layer in a private round, where two totals must not share noise.

**Test.** `tests/simulation/test_ending.py`: `test_a_lost_blob_takes_only_the_updates_that_it_held`.

**Cost.** Two fields with defaults in the ledger. After such a loss, each reducer reads the owner's commits and logs.

**Tries and wrong guesses.** The first version treated a share's stored parts as one. After a replay they are two sums, and losing the older one still took the replayed updates.

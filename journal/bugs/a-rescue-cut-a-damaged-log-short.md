# A rescue went on from a log with a hole in it

**Found by.** a model trying to break the rescue from one voter.

**How it showed.** The better of two surviving logs had a sector of zeros inside a record. The mark hung, or it landed, the sound node gave up its log, and all five ended with ledgers that differed.

**Cause.** The hole looked like a torn write, so the log was cut there, below what its database had applied.

**Fix.** Before a node begins a rescue it walks its database, and checks that the log reaches the last entry applied. If not it counts as empty, and the next log begins.

**Test.** `test_a_rescue_goes_on_from_the_second_log_if_the_best_is_damaged` in `tests/storage/test_rescuing.py`.

**Cost.** The database is read once. If that disk is the only one left, it takes a restore.

**Tries that failed.** Calling a record torn only if no sound one follows it was not taken: the sectors of one write can reach the disk in any order.

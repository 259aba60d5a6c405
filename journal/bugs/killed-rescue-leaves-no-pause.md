# A killed `declare-lost` left a ledger that had gone back, and no pause

**Found by** a model reading the code, and shown on real processes by another.

**How it showed.** The command was killed after it had told the nodes. Version 3 was published again after version 6, and ε fell from 4.08 to 2.79.

**Cause.** Only the command's own process recorded that the ledger had gone back, and it could not write until the ledger had started.

**Fix.** The nodes write the mark, and aggregators serve nothing until one transaction has finished the rescue. `status` names the command to run again. See [the rescue's design](../rescue-as-a-fact.md).

**Test.** `test_a_rescue_that_is_cut_short_serves_nothing_until_it_is_finished` in `tests/operator/test_rescue.py`, and the rescues that are killed at random in `tests/simulation/test_recovery.py`.

**Cost.** The empty node waits for the others to hear of the rescue, which took 3 s in one run of three nodes.

**Tries and wrong guesses.** Storage nodes at first stayed unready under any unfinished mark. That broke a test of the start-up rule, whose ledger has no model: with no round there is nothing to sweep or to serve, so they now wait only if there is one.

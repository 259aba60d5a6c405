# A rescue that had ended asked to be run again

- **Found by** a model following the manual's rescue.
- **How it showed.** `nodes declare-lost` succeeded, and the table that it printed last said of two nodes that "`layerfold nodes declare-lost` must run to its end".
- **Cause.** The table was made at once, and each node says that until its next read of the ledger.
- **Fix.** The command waits for the nodes that answer to drop those words, for 10 s at most.
- **Test.** `test_a_rescue_that_is_cut_short_serves_nothing_until_it_is_finished` in `tests/operator/test_rescue.py`, which failed without it.
- **Cost.** The command returns that much later.

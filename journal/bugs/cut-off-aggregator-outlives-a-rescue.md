# An aggregator that was cut off through a rescue carried on from memory

**Found by** a model reading the code, and shown on real processes by another.

**How it showed.** It came back 25 s after `resume`, was ready, and gave receipts for two updates that were in no round. Across a restore it went on giving receipts where the others said `no_longer_known`.

**Cause.** Going back was noticed only by a lower revision, and heartbeats soon pass the old one. Look-ups were answered from the book in memory however old the last read was.

**Fix.** Each rescue has an id among the live keys, and an aggregator exits when it reads another than its first. An answer from memory needs a read within `give_up_s`, after which the aggregator has fenced itself anyway.

**Test.** `test_an_aggregator_that_was_cut_off_through_a_rescue_gives_no_forgotten_receipt` in `tests/simulation/test_recovery.py`, which fails without either half.

**Cost.** While the ledger has been out of reach for over 15 s, a retry is told to try again even where the aggregator remembers its receipt. `declare-lost` no longer needs the aggregators stopped, so that check is gone.

**Tries and wrong guesses.** The check could have gone into every read of `MonotonicLedger`, but some reads already use all 128 operations that etcd allows. Across a restore the old aggregator does not exit: the nodes are another cluster's, so it stays unready and says so.

# Phones heard `in_progress` or `round_closing` for a published round

**Found by.** A model checking a record of requests. It had been seen once on 0.2.0.

**How it showed.** A look-up in a published round said `in_progress` when a blob took over 2.5 s to read. Aggregators that had just woken said `round_closing`.

**Cause.** Any look-up that ran out of time while the ledger answered was called `in_progress`. The seats and the body's reader said `round_closing` without looking at the round's record.

**Fix.** A late answer is `unavailable`, unless this server is saving an attempt by that phone. `round_closing` is followed by a look-up, as `maker_full` was.

**Test.** `tests/simulation/test_answers.py`: the first and third tests.

**Cost.** A body that trickles past its round now hears `stale` at once.

# The deadline ran while every aggregator was frozen

**Found by.** A model testing the core under faults.

**How it showed.** Both aggregators were stopped for 50 s with 43 s of the round left. It then closed with 2 phones, and the 10 at work were told `stale`. After a kill of the same length all 10 counted.

**Cause.** The clock went back to the ledger's reading only in a new incarnation, and nobody was left to fence anyone.

**Fix.** Each poll winds the clock until 5 s after the next one is due. Taking the gap off afterwards was the other way, but whatever woke before the poll would have seen the round as due, and that is remembered.

**Test.** `tests/simulation/test_rulings.py::test_the_deadline_stands_still_while_every_aggregator_is_frozen_or_cut_off`.

**Cost.** A round is longer by an outage of the ledger, less about 5 s.

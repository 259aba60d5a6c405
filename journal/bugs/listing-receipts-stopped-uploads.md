# One maker's lists of receipts held up the others' uploads

**Found by.** A model testing whether one caller or one fault can shut the others out.

**How it showed.** 800 callers with one maker's token listed a round of 2,000. 6 of 24 uploads had no receipt in 30 s, and memory rose from 146 to 821 MB.

**Cause.** Nothing bounded the callers. Each decoded every shard on the loop, and signed every receipt in the threads that uploads use.

**Fix.** A maker has two turns for each kind of heavy request, over all models (`support/turns.py`). Up to 30 more wait for 3 s, and the rest hear `overloaded`. All 24 then had receipts, and memory rose from 149 to 164 MB.

**Test.** `tests/aggregator/test_containment.py` and `tests/support/test_turns.py`.

**Cost.** A maker's program that lists many rounds at once must try again when told to. `OperatorClient` does.

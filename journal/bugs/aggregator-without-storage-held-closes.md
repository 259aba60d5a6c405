# An aggregator that could store nothing held closes

**Found by.** An audit's failing run, after which the manual was changed. A model testing the core found the second half.

**How it showed.** Cut from storage, an aggregator held a close for about 40 s. Behind a link that passed only small packets it held every close for over 30 s.

**Cause.** It gave up only after one call had timed out and then `give_up_s` more. It joined again once the nodes answered a small request, and took more bodies.

**Fix.** Once a close has lasted `flush_s`, each aggregator checks the nodes, and leaves after three misses in a row. One that has given up on anything takes no upload, check-in, layer or lead until it has stored 256 KiB (`aggregator/reach.py`).

**Test.** `tests/simulation/test_arrived.py`: `test_an_aggregator_that_reaches_no_storage_node_soon_lets_a_close_go_on` and the test after it.

**Cost.** A check of every node each second, in closes longer than `flush_s`. If the nodes answer and writes fail, the first close is still held for over 30 s: a write with a short limit would also fail on a link that is only full.

**Tries and wrong guesses.** Staying out of the cluster until a write lands broke four tests. Only a member can hold the close for the phones whose bodies it gave up.

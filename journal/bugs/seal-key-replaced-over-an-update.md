# The seal key was replaced over an update

**Found by.** A model that read the code against the guarantees. Another showed it on real processes.

**How it showed.** `replace-seal-key` exited with 0 while its write was held up for 2 s, in which an aggregator with the old key joined, gave a receipt and died. The round could not close under the new key, and `end-round` gave that receipt up.

**Cause.** The transaction compared the sequences of the members that the command had read. A member that joined later was in none of its guards. `keys replace-all` used the same transaction, and also dropped its write of the roster.

**Fix.** `transactions.unseal` compares the roster, which every join rewrites, and builds both commands' transactions.

**Test.** `test_the_seal_key_is_not_replaced_over_an_aggregator_that_came_and_went` in `tests/simulation/test_log.py`.

**Cost.** None.

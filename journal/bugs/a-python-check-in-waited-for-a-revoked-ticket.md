# A Python check-in waited for a revoked ticket

**Found by** a model testing the clients.

**How it showed.** A phone with `max_epsilon` had an unused invitation, and its maker changed its key. Each check-in then took 30 s.

**Cause.** The look-up that frees an unused invitation's budget waited out each `retry_after_s`.

**Fix.** It asks each address once, and leaves the rest to a later check-in.

**Test.** `test_a_check_in_does_not_wait_to_learn_the_fate_of_an_unused_invitation` in `tests/client/test_own_account.py`.

**Cost.** After a passing fault, the budget stays set aside for one more check-in.

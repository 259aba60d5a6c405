# A full ledger could not be rescued

**Found by.** a model reading the rescue, and then shown on three real nodes.

**How it showed.** The surviving disk held etcd's space alarm. The rescue never went on, even with a higher quota.

**Cause.** The alarm refuses the rescue's mark, and only a member that serves cleared it.

**Fix.** The node that begins a rescue makes room first.

**Test.** `test_a_ledger_that_was_full_is_rescued_under_a_higher_quota` in `tests/storage/test_rescuing.py`.

**Cost.** None.

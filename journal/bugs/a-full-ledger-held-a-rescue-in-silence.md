# A full ledger held a rescue up and did not say so

- **Found by** a model testing the rescue.
- **How it showed.** The surviving ledger was at its quota. `declare-lost` gave up after two minutes, and the node said only "catching up with the ledger", for which the manual says to do nothing.
- **Cause.** The mark of the rescue is a write, which etcd refused. The node had the right words, behind those for a member that does not yet serve.
- **Fix.** While the alarm keeps it from marking the ledger, the member says so, and names `etcd_quota_mb`.
- **Test.** The second case of `test_a_ledger_that_was_full_is_rescued_under_a_higher_quota` in `tests/storage/test_rescuing.py`, which failed without it.
- **Cost.** None.
- **Tries and wrong guesses.** Always showing the lack of space first was dropped on paper. Those words are not cleared when etcd stops, and would hide why it does not start.

# A full ledger blocked the restarts that raise its quota

- **Found by** a model following the manual as an operator, 2 times of 2.
- **How it showed.** `status` said to raise `etcd_quota_mb`. The first node to be restarted waited for ever for a majority that the other two had.
- **Cause.** The barrier was a put, which etcd refuses under its space alarm.
- **Fix.** The barrier deletes a key that nobody writes. That goes through the log like a put, and etcd allows it. A node's own reads use the plain range call.
- **Test.** `test_the_quota_of_a_full_ledger_is_raised_one_node_at_a_time`, in `tests/storage/test_etcd.py`.
- **Cost.** The barrier is three calls and not one.

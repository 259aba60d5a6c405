# Counts fell for some seconds after all aggregators restarted

- **Found by** a model checking its record of requests against the promises.
- **How it showed.** Four aggregators were killed and started 20 s later. For about 3 s, `status` and `/v1/maker` gave 0, 4 or 7 of the 8 updates that had been
  acknowledged.
- **Cause.** The new processes joined behind the dead bookkeepers, and took the dead leader's last digest as news. `/v1/maker` never waited for counts at all,
  and `status` gave up waiting in silence.
- **Fix.** The digest that a book finds when it is opened still raises its counts, but only a later one shows that they are the cluster's. Both routes wait up
  to 5 s for that, and then say to try again.
- **Test.** `test_counts_do_not_fall_when_every_aggregator_restarts`, in `tests/simulation/test_status.py`.
- **Cost.** On an aggregator that is no bookkeeper, the first such request in a round may wait for the leader's next beat.

# The door's refusals missed `status`, and the unit's limit on threads was too low

- **Found by** two models, each reading the code.
- **How it showed.** Read, and not seen. Phones that the door turned away were in `/metrics` and not among the refusals of `status`. And systemd's default limit
  on tasks on a 2 GB host, about 2,300, is below the 4,096 threads that a storage node may start.
- **Cause.** The door counted only in Prometheus. The example unit set no `TasksMax`.
- **Fix.** The door counts in both places, and the unit allows 8,192.
- **Test.** `test_the_unit_allows_a_thread_for_each_connection` in `tests/operator/test_watching.py`, and the flood of check-ins in
  `tests/aggregator/test_door.py`.
- **Cost.** None.

# One cut link stopped rounds

- **Found by** a model testing rounds under faults.
- **How it showed.** With the aggregators at site A, B leading etcd, and the link A-B cut, there were no receipts in 161 s, though A and C reached each other.
- **Cause.** B kept its lead through C, so A's member had none. Clients need two members, and could reach only C of those that had a leader.
- **Fix.** A member with no leader asks those that have one to take the lead. One does if it reaches more members than the leader does, so the lead cannot go round. In one run, a version came 17 s after the cut.
- **A try that failed.** The first asked etcd for its status with the usual header, which makes any call fail without a leader. So it never saw the case that it was for.
- **Test.** `test_the_lead_goes_to_a_member_that_reaches_more_of_the_others`, in `tests/storage/test_sound_majority.py`.
- **Cost.** One call to its own etcd every 2 s, from a node that has something to do or to report.

# A disk that had forgotten a promotion made a majority of the old voters

- **Found by** [the model of changing members](../who-has-a-vote.md), when a model reading it ran the five-node case again. It has not been shown on real nodes.
- **How it showed.** Three nodes grow to five while C lags. A is put back to before the last promotion, and passes the barrier. A and C are two of the three that C still counts, and elect it.
- **Cause.** Raft keeps a member from lagging by two changes only because a majority remember the first. The node judged its log by the list of nodes, which changes before etcd's members do.
- **Fix.** After the barrier, a log is given up if it lacks one of today's voters, or counts by a list that is two changes old. And `nodes add` lists no voter while another has yet to join, which the model had only assumed.
- **Test.** `test_a_log_that_has_forgotten_a_promotion_is_given_up` and `test_no_second_newcomer_is_listed_before_the_first_has_its_vote`, in `tests/storage/test_votes.py`.
- **Cost.** A sound node that was down just for a promotion joins anew.

# An idle aggregator stayed ready while storage was lost

- **Found by** a model testing from outside, in three runs.
- **How it showed.** With ledger nodes, every storage node was dead or silent, and `/readyz` stayed 200. Phones were invited to train for nothing.
- **Cause.** Only a failed write, or a close, made an aggregator look at the nodes.
- **Fix.** It asks the nodes every 20 polls. If three looks in a row find most unreachable or unable to write while the ledger answers, it is unready and
  invites nobody until a trial write lands. It stays a member, so that it can apply a retention. Its beat says so, which is how another aggregator tells that it
  is not alone in being cut off.
- **Test.** `test_an_idle_aggregator_is_unready_while_most_nodes_are_down_and_ready_once_they_are_back` in `tests/simulation/test_status.py`, and two causes in
  `tests/operator/test_stalls.py`.
- **Cost.** One small request from each aggregator to each node every 10 s.

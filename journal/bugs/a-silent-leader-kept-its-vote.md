# A silent node whose etcd led never lost its vote

**Found by.** A model testing the storage nodes of 0.7.0, on real processes.

**How it showed.** One node's process was stopped, and its etcd ran on as the leader. After 70 s it still had its vote, and a restart of another node then stopped the rounds.

**Cause.** Only the leader's node removes a member, and nobody took the lead from a silent node.

**Fix.** When the vote is due to go and that member leads, another node asks it for the lead, and then removes it as usual. That one call is made without the silent node's word that the port is our cluster's. It names our own member, which no other cluster's etcd would know.

**Not chosen.** A follower can ask for the leader's removal. But then every follower would, and the rule that only the leader removes is what keeps two removals from racing.

**Test.** `tests/starts/test_histories.py`: `frozen_node_whose_etcd_leads`, in [the simulation](../simulating-starts.md).

**Cost.** One change of leader, and the vote goes 2 s later than a follower's.

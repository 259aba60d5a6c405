# A new certificate authority beside a dead node stopped the rounds

- **Found by** a model testing a cluster over several sites.
- **How it showed.** With one node of five dead, new folders were copied to the other four. All then waited for the dead one.
- **Cause.** etcd reads the authority only when it starts, so every node restarted its member at once.
- **Not fixed.** [Having the others vouch for a stop in good order](../farewell.md) ended the wait, but could lose a write, and was taken out.
- **Other tries.** Putting the restart off until every node is up was dropped on paper: etcd would go on trusting an authority that has leaked.
- **Test.** `tests/known_issues/scripts/stalls/new_authority_beside_a_dead_node_stops_rounds.py`, which is expected to fail.

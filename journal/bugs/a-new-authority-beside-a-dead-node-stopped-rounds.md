# A new certificate authority beside a dead node stopped the rounds

- **Found by** a model testing a cluster over several sites.
- **How it showed.** With one node of five dead, new folders were copied to the other four. All then waited for the dead one.
- **Cause.** etcd reads the authority only when it starts, so every node restarted its member at once.
- **Fix.** Those stops are in good order, so [the nodes vouch for each other](../farewell.md).
- **Test.** `test_every_member_takes_a_new_authority_beside_a_dead_node` in `tests/storage/test_farewell.py`.
- **Cost.** None beyond the farewell's.
- **Tries, and what remains.** Putting the restart off until every node is up was dropped on paper: etcd would go on trusting an authority that has leaked. A node that can reach no witness at that moment still waits.

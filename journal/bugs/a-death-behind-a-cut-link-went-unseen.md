# A node that died behind a cut link kept its vote

**Found by.** [The simulation of starts](../simulating-starts.md), in one storm of 150. A script then showed it on real processes of 0.7.0, and not with the fix, once each.

**How it showed.** The link between B and C was cut. Later C died, and it still had its vote after 70 s. A restart of another node then waited for an operator.

**Cause.** In a sound cluster each node watches only the next in a ring, and tells the others when it finds that one silent. B had told them when the link was cut. They had looked, found C well, and gone back to watching their own. B told them only of news, and to B nothing had changed.

**Fix.** While a node that it finds silent still has a vote, a node tells the others again about every 10 s.

**Test.** `tests/starts/test_histories.py`: `death_behind_a_cut_link`.

**Cost.** While a link is cut, or a dead node's vote cannot be suspended, each node looks at all the others once more for each such call.

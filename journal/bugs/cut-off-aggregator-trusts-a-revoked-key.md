# A cut-off aggregator shows the nodes' health to a key that was revoked since

**Found by.** The model that made `status` [name its stalls](../naming-stalls.md).

**How it shows.** An aggregator loses its way to most of the ledger's nodes. The operator then runs `keys adopt`. That aggregator still gives an old viewer's token the nodes' names, addresses and states, as far as it can see them. It gives nothing of rounds, makers or scores, and changes nothing.

**Cause.** In an outage it judges a token by the last keys that it read.

**What was fixed.** [The case in which it can see that the ledger runs](revoked-key-read-the-nodes-health.md).

**Why no fix is possible for the rest.** Take two histories. In one, two of three ledger nodes and every other aggregator lose power. In the other they are only cut off from this aggregator and the third node, and a key is then revoked. This aggregator receives the same bytes in both. In the first, the page is promised to name the missing nodes to that key's viewer. So it names them in the second too.

**What else was considered.**

| Way | Why not |
|---|---|
| Ask the other aggregators or the nodes that answer | The same cut hides them, or they know no more. |
| Trust old keys for only so long | The page goes blank in a long outage, when it is needed most, and the gap stays open until then. |
| Have a revocation wait for every aggregator | A leaked key could then not be revoked while one aggregator is down. |
| Show such a token only the nodes' names and whether they answer | The gap stays for those, and a real outage loses each node's reason and its free space. |

To end it at once, restart that aggregator. One that has read no keys accepts no token. It tells any caller which nodes hold the ledger up, since the page must say so after a power cut too.

**Test.** `test_a_revoked_key_reads_no_nodes_from_an_aggregator_that_is_cut_off` in `tests/known_issues/test_status.py`, an expected failure.

**Since.** From `96d9964a`, no token is judged without the ledger, and the test is `test_a_key_that_may_have_been_revoked_reads_no_nodes`.

**Cost.** It was not recorded.

# One disk was counted as two

**Found by.** Two models apart, one following leads and one testing with real disks.

**How it showed.** Without TLS, a stopped node's address led to another member. That member took two pieces of three, and `nodes list` showed it twice. When it lost its disk, three receipts were not honoured.

**Cause.** Each new connection was checked for the cluster, and not for the node.

**Fix.** A node states its own URL. A client refuses a listed address at which a node with another URL answers, in the one call that vouches for connections. So writes, reads, the census and `nodes list` all count it as down.

**Test.** In `tests/storage/test_connections.py`: `test_an_address_that_leads_to_another_of_our_nodes_counts_as_down`.

**Cost.** None measured. A node of 0.3.0 states no URL, and is believed until it is upgraded.

**Tries and wrong guesses.** Comparing names was the first idea. A client with an old list would then refuse a lone node that `replace` has renamed, and could never learn the new list.

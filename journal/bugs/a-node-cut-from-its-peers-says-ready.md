# A storage node that cannot call its peers says ready, and holds up a replacement

**Found by** a model testing five storage nodes with a ledger on machines of its own.

**How it showed.** One node's calls to the other storage nodes were dropped. It kept only pieces of three new versions, and `status` called it ready. Replacing another, dead node gave up with "too few nodes are caught up (ready)". Nothing was lost.

**Cause.** By reading: a node says `refilling` only until it has first caught up, and then retries a failed fetch without a word. A change of members waits for every node that is ready.

**Fix.** None yet. Stopping that node lets the replacement finish.

**Test.** `tests/known_issues/scripts/stalls/node_cut_from_its_peers_says_ready.py`, which is expected to fail.

**Cost.** None.

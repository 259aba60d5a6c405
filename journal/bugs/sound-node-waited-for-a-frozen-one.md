# Beside a frozen node, a sound node did not come back

**Found by.** a model testing the storage nodes under faults.

**How it showed.** One node of five was frozen. A restarted node waited for it and stored no blobs, and a second restart stopped all rounds.

**Cause.** A frozen member may be a candidate, so the sound node had to join anew with an empty folder. An empty etcd 3.4 waits for ever for a frozen peer's version.

**Fix.** A node with a whole log keeps it, and moves to a term beyond every election that had begun at its barrier: see [the start-up rule](../start-up-rule.md#a-fence-in-place-of-a-new-identity). An empty voter that must wait stores blobs meanwhile, as a newcomer does.

**Test.** `test_nodes_come_back_beside_a_frozen_one_and_keep_their_ledgers` in `tests/storage/test_old_lists.py`.

**Cost.** One election for each such start, where it was a copy of the whole ledger.

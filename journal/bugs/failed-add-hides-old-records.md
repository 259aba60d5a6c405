# After an upgrade, a second node that never joined made old records unreadable

**Found by** a model trying to break the ledger's checksums.

**How it showed.** A single node was upgraded, and a second died during `nodes add`. `backup` failed, and with an aggregator of 0.3.0 so did `nodes retire`.

**Cause.** A record with no checksum needed a second member's word as soon as two voters were listed. That came with the checksums, and 0.3.0 does not have it.

**Fix.** Of two voters, the other is asked only if it serves. One that had joined and is down would have left no majority to answer the read.

**Test.** `test_old_records_can_be_read_while_a_second_node_has_never_joined` in `tests/storage/test_damage.py`.

**Cost.** One more call for records of earlier releases, on a ledger of two nodes.

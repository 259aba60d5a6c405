# A ledger that was known to be damaged said ready

**Found by.** a model testing the storage nodes under faults.

**How it showed.** One bit of one database was wrong after a power cut, and all three nodes said ready. A second cut and one lost disk then needed a rescue, which dropped 5 of 5 acknowledged updates.

**Cause.** The walk through the tree ran only before a start, and only the barrier's way used its finding. After a full stop the member started on that tree, and the finding was forgotten. Damage that came later was never looked for.

**Fix.** The finding stands for as long as the folder does, and counts as a bad checksum does. A running member's tree is walked too: at each comparison, and every 10 s or 5,000 times the last walk's length. The walk also checks each page's keys against its branch. Every `scrub_interval_s` the log's checksums are read too, past the page cache, since that was the other file which only the next start would have read. If no node has a sound copy the records are still served, so that a backup can be taken, and the node is not ready.

**Test.** Those with `tree` in their names, in `tests/storage/test_damage.py`.

**Cost.** At most 0.02% of a core, one walk in each comparison, and one reading of the log in each scrub. A bit that rots on the disk under a page which etcd has mapped, or in a value that only its start decodes, still shows only then.

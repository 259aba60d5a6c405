# A full disk ignored the retention

**Found by.** A model testing the storage nodes.

**How it showed.** One node's disk filled first. After `retention`, the others shrank to 1.3 MB, and it kept 19.6 MB and stayed full.

**Cause.** A node sweeps only when it has read every kept manifest, and it read them only from its disk, which refused new ones.

**Fix.** A manifest is read as it arrives, whether or not the disk takes it.

**Test.** In `tests/storage/test_holding.py`: `test_a_full_disk_is_swept_though_it_cannot_store_the_newest_manifest`.

**Cost.** None.

# The page cache hid a damaged ledger

- **Found by** a model testing the storage nodes. The manual named it as a limit.
- **How it showed.** A page of one etcd database was zeroed on the disk, under the page cache. The node passed four scrubs and said ready. After a power cut and one other lost disk, a rescue dropped 5 of 5 acknowledged updates.
- **Cause.** The walk through the tree read through the cache, and etcd maps the file, so its pages cannot be dropped. Two more gaps were of the same kind.
  The walk and the scrub of the log both took an I/O error for "no damage". And nothing read the `.snap` file, from which the log is replayed.
- **Fix.** The regular walk reads each live page twice, once with `O_DIRECT`, and the two must be equal. It also runs in every scrub, which checks the snapshot's checksum too.
  `EIO` counts as damage, and any other error is logged. These checks have a loop of their own, so a slow disk does not hold up making room in the ledger.
- **Not taken.** Walking the disk's copy alone. That finds a broken tree, but not a wrong bit in a value, whose checksum is read through etcd and so through the cache.
- **Test.** `test_a_database_that_is_damaged_under_the_page_cache_is_replaced` and the one after it, in `tests/storage/test_damage.py`.
- **Cost.** One read from the disk for each live page and walk. Walks still take at most 0.02% of a core, by their rule. The disk's time was not measured.
- **What remains.** On a file system without direct reads, the walk sees the cache as before.

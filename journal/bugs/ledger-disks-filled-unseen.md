# The disks of ledger nodes filled unseen

- **Found by** a model using the product as an operator would.
- **How it showed.** With 20 MB left on each of the ledger's own machines, all were ready, with no warning and no metric. One that was restarted stayed down.
  With nothing left, `status` said that the nodes were forming a majority.
- **Cause.** A ledger node gave no free bytes. It did give the fault `disk`, which nothing read for a node that was ready or held no blobs.
- **Fix.** Every node gives its free bytes, so `LayerfoldDiskNearlyFull` covers all. A ready node with that fault is a warning, and an outage names the full
  disks. Beside a full disk no node is to be declared lost, since it may hold a sound ledger. The forecast still goes by storage nodes alone.
- **Test.** `test_the_full_disks_of_ledger_nodes_are_named_before_and_after_they_stop_the_ledger` in `tests/storage/test_outage.py`, and the free bytes in
  `tests/storage/test_ledger_nodes.py`.
- **Cost.** The example alert pages below 10 GB, so a ledger node needs more than that, or another threshold.

# An aggregator with one storage address joined a stranger

- **Found by** a model reading how a process chooses its cluster. A model testing the known bugs showed it, 3 times of 3.
- **How it showed.** The one node in an aggregator's `storage` died, another cluster's node got its address, and the aggregator restarted. It gave `latest` as 0,
  after 3. It was barred from joining, since the seal keys differed, and answered all the same.
- **Cause.** A process takes the cluster of most of its addresses, and one address is always most.
- **Fix.** An aggregator with fewer than three addresses notes its cluster's id and nodes in `scratch_dir`, and counts those addresses at its next start.
  And no aggregator answers a request from a ledger whose seal key is not its own, which covers a lost note and a cluster of one node.
- **Not taken:** holding to the noted id. A restore makes a new cluster, often at the same addresses, and aggregators must follow it with no further step.
- **Test.** `test_a_server_with_one_address_remembers_its_cluster`, in `tests/storage/test_strangers.py`, and
  `test_an_aggregator_with_another_seal_key_does_not_join`.
- **Cost.** After a restore onto other hosts behind the same single address, the `storage` setting must change or the note be deleted.

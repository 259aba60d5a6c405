# A damaged record was served, and written back to every member

- **Found by** a model testing the storage nodes, 3 times of 3.
- **How it showed.** One bit of a version's record flipped in the etcd database of one running node. An aggregator that read from that node named
  another manifest for the version. Retention then rewrote the record, so every member had the wrong name, and the version could never be downloaded again.
- **Cause.** etcd's database has no checksums, a client believes the one member that it asks, and a guard compares only revisions. Members compared
  their copies at a start and every six hours.
- **Fix.** `storage/gateway.py` ends every value with a CRC-32 of the key and the value, and checks it in every reply. A client that gets a damaged
  record asks the next node. A record without a checksum, from before format 4, is believed only once a second member has given the same.
- **The checksum is 32 tabs and line feeds.** Storage nodes are upgraded first, and write records that the old aggregators must still read. A binary
  checksum would have needed every client to know the ledger's format before each write. White space after JSON needs nothing.
- **Not taken:** adding checksums to the old records at the upgrade. It changes their revisions, which guards rest on, and needs the second member anyway.
- **Tests.** `tests/storage/test_damage.py`, and release 0.3.0 in `tests/test_rolling_upgrade.py`.
- **Cost.** 32 bytes and a CRC for each record, on the path of every claim and commit. A process reads each old record once from a second member, and
  waits if it reaches only one. A single node cannot check old records.

**Since.** Rolling upgrades and their test went in `49d0b121`.

# A node ran an etcd that can corrupt the ledger

**Found by.** A model that read the manual's limits against the promises. No corrupt ledger was seen.

**How it showed.** With etcd 3.4.22 or a later 3.4, or 3.5.6 to 3.5.27, first on `PATH`, a node started. Only `status` and one line of its log said that [this release has bugs](../etcd-release.md) in snapshots, transactions and reads. Debian 12 and 13 both ship such a release.

**Cause.** It was a choice, made so that a host with nothing better could run. But `scripts/install-etcd.sh` gets a sound release on those hosts, and a warning keeps no promise.

**Fix.** A node refuses every release that `status` used to warn of, before it touches the ledger, and names the release to install. A ledger that 3.4 wrote opens under 3.5 as before. The warning stays for nodes of 0.7.0 that run beside this release.

**Test.** `tests/storage/test_etcd.py`: `test_an_etcd_that_can_corrupt_data_is_refused`.

**Cost.** Whoever runs such an etcd must install another before upgrading the nodes.

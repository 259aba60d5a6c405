# A cluster's only node could not be replaced under its name

- **Found by** a model testing the changes of nodes.
- **How it showed.** `nodes replace s0 s0 URL` said that the new node belonged to another cluster. It said the same, and advised an empty `data_dir`, when that node had the cluster's only disk at a new address.
- **Cause.** A node that lists only itself founds a cluster, and it cannot list another under its own name. Listing it as `s0.leaving` did not help: the command wanted the newcomer to find the cluster before the old node was renamed.
- **Fix.** The newcomer lists the old node as `NAME.leaving`, and the command says so if it does not. It is introduced after the renaming, and before it is listed. If the only node is silent, the command says to start it where it was.
  Settings that still have that line no longer give the node the wrong URL when it leaves in its turn.
- **As first landed,** it stopped halfway if the operator listed both addresses, as `certs` does: one of two is not most. A model testing the change found that. A new node that lists the old one as `NAME.leaving` now counts for its cluster.
- **Test.** `test_the_only_node_is_replaced_under_its_name` in `tests/storage/test_membership.py`, and the last test of `test_changes.py`.
- **Cost.** The ledger stops while the only node restarts.
- **Not taken.** Having a newcomer discard the cluster that it founded. Nothing on its disk shows that nobody relies on it.

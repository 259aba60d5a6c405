# A node whose address had changed was shown only as unreachable

- **Found by** a model testing the changes of nodes.
- **How it showed.** A node ran at a new URL. `status` and `nodes list` said that nothing listened at the old one, and to start it.
- **Cause.** They ask only the ledger's list, and the node that could explain is not in it.
- **Fix.** Such a node keeps asking the others for the list, and now says who it is. They pass that on for 15 s, and the unreachable node's line ends "a node of that name runs at URL". Nothing acts on it.
- **Test.** `test_a_node_whose_address_has_changed_is_shown_and_taken_back`, in `tests/storage/test_membership.py`.
- **Cost.** One header, and one field of `NodeInfo`. Older releases ignore both.
- **Not taken.** Asking the addresses in the caller's settings. `status` comes from an aggregator, whose settings are the last to be changed.

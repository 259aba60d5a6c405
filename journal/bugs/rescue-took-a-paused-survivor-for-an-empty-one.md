# A rescue gave up models and versions while the surviving node was paused

**Found by** a model testing backup, restore and rescue.

**How it showed.** Two disks of three were lost, and the survivor stood still for 20 s in the middle of `declare-lost`. The command exited with 0 and called 2 of 8 whole models lost. With two survivors of five, one of them behind, it named no loss, and the nodes then swept three versions of two models from every disk.

**Cause.** The search went on without a silent node once a majority listed any manifest. The rescue itself writes a manifest for each model to the emptied nodes, so from the second model on they made that majority. The list of markers had the same fault in a plainer form: it was whatever the nodes that happened to answer had.

**Fix.** Only nodes that have kept their disks count toward the majority: not named as lost, holding a marker, and caught up at least once since they were last empty. `node.json` has a new optional field for the last. Markers are read with the manifests, from the same nodes.

**Test.** `test_no_version_is_given_up_while_a_silent_node_may_hold_it` and the two after it, in `tests/operator/test_rescue.py`.

**Cost.** The rescue waits for the survivor, and after two minutes asks to be run again. Two more small calls to each node for each model, not measured.

**Tries and wrong guesses.** Leaving out only the nodes that the operator names is not enough. Where the ledger has machines of its own, an emptied storage node cannot be named, and elsewhere naming one of two starts the ledger. A node's `synced_epoch` cannot tell either: it is 0 after any restart, until the rescue ends. Waiting for every node would undo [an earlier fix](rescue-hangs-with-a-storage-node-down.md).

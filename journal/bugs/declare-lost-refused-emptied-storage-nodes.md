# `declare-lost` refused the names that the runbook asks for

**Found by** the audit's drill `recovery`.

**How it showed.** With ledger nodes, and most disks of both kinds gone, the command was given every emptied node. It said to replace or retire the storage nodes, which needs a ledger.

**Cause.** It took only the names of voters.

**Fix.** It takes the others too, beside at least one voter.

**Test.** That drill, on an odd seed, and `test_a_new_cluster_with_ledger_nodes_grows_in_both_roles`.

**Cost.** None.

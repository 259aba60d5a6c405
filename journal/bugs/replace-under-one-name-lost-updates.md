# `nodes replace` under one name made three sound nodes two

**Found by.** A model testing the storage nodes.

**How it showed.** A sound node was moved to a new address under its name, and meanwhile another lost its disk. The ledger stopped, and after `declare-lost` three receipts were not honoured.

**Cause.** Names are the list's keys, so the old node had to be retired before the new one could be added. The command took that order too for any old node that was not ready, as with a full disk.

**Fix.** The old node is first renamed to `NAME.leaving` in the list. It sees that, and starts again inside its process under that name. The rest is an ordinary `add` and `retire`. A node leaves first only if it is silent or its etcd member does not serve within 20 s. Each step follows from the list alone (`roles.replaced`).

As first landed, that had two faults, which a model testing the change found. With one node of three down, the old node's restart stopped the ledger. The renaming now waits until the others are a majority, or all are up. And a node with a hung or full disk could not start again, so the command never ended. One that cannot write now leaves first. For a full one that votes, the command then asked for room or a new name, which refused what 0.3.0 did, and in the usual reason for a replacement. Blobs stop 256 MiB short of a full disk, so such a node can nearly always start again. It is now renamed like any other, and leaves first only when half of that reserve is gone.

**Test.** In `tests/storage/test_membership.py`: `test_a_node_that_works_is_replaced_under_its_name_without_a_step_down`. `test_a_node_is_not_renamed_while_the_ledger_needs_its_vote` and `test_holding.py`'s `test_a_full_node_is_replaced_under_its_name_and_renamed_only_if_it_can_start_again` show the later faults. `tests/storage/test_changes.py` walks the steps for 1 to 15 nodes.

**Cost.** The old node's etcd restarts once. Every node that answers must run this release, since an older one would remove the renamed member from etcd.

**Tries and wrong guesses.** Swapping the URL in one write was rejected on paper: etcd then has two voters for a moment, or four under a list of three, which the start-up rule cannot start. Giving the newcomer the passing name puts the restart at the end, just when the old node has gone.

# An interrupted `retire` or `replace` could not be run again

**Found by.** A model testing the storage nodes.

**How it showed.** `nodes retire` was killed while it waited for the others to refill. The second run said `there is no storage node`, and nothing could tell when the disk might be erased. A `replace` cut short there never added its new node.

**Cause.** The command looked for the name in the list that its first run had changed.

**Fix.** The ledger keeps the name of the node that left last, and the commands accept it. `replace` is one change with one `--wait`, where each half had the whole.

**Test.** In `tests/storage/test_membership.py`: the tests that use `run_killed_at_each_step`, which ends the command after each change of the lists or of etcd's members.

**Cost.** Only the last node to leave is remembered.

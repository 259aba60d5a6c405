# A node that had been declared lost came back and stopped the ledger

**Found by** a model trying to break the new rescue.

**How it showed.** One node of three was down when it was declared lost, and later started with its disk. All three stopped serving until it was stopped again. With a pause of the leader, it seemed to hand the lost history's entries to the others.

**Cause.** Both histories were in the same Raft term, so etcd took the old log for a prefix of the new one. Nothing told the node that its log was of another history.

**Fix.** A node remembers the rescues that its log follows, and sets the log aside before it starts if a majority of logs follow one that it lacks. That [left two holes](lost-history-passes-for-the-rescued-one.md).

**Test.** `test_a_node_that_was_declared_lost_gives_up_its_ledger_when_it_returns` in `tests/operator/test_rescue.py`.

**Cost.** None. A declared node whose etcd never stopped, and is only cut off, makes no such check: see [cut-off-node-outlives-a-rescue.md](cut-off-node-outlives-a-rescue.md).

**Tries and wrong guesses.** Removing the declared members from etcd would cover that too, but with five nodes a write could then rest on two disks. Believing any one node's list of rescues would let an id that was drawn and never used cost sound nodes their logs. The log was at first set aside as `etcd.old`, which a reader noticed is put back after a failed start.

# A test took an election for damage

**Found by.** CI, in one run on a busy machine.

**How it showed.** `a_damaged_ledger` waited two minutes for `status` to name a damaged node. That node's log showed nothing after `ready`.

**Cause.** The case kills one node, flips a bit in a record of another, and reads that record until it is refused. It took any refusal for the damage. An election or a time-out refuses too, and then nobody reads the record again. We infer that from the logs.

**Fix.** The case reads until the node itself says that it is damaged. Its assertions and limits are unchanged.

**Test.** That case, in `tests/operator/test_stalls.py`.

**Cost.** None.

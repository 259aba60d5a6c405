# A rescue kept the old table of placement

**Found by.** A model checking [the ledger's format](../ledger-format-7.md) against the code.

**How it showed.** The design says that a restore and a rescue delete `live/placement`. A restore never had it, since no backup keeps it. After a rescue it was still there, as old as the disk that was left.

**Cause.** The rescue's transactions deleted the members, and nobody added the table to them. The table is only a hint, so this cost time and no update: models kept homes that might be long gone, until the leader planned again.

**Fix.** The transaction that marks a rescue deletes the table, as it fences the members.

**Test.** `tests/operator/test_coming_back.py`: `test_no_table_of_placement_comes_back`.

**Cost.** None.

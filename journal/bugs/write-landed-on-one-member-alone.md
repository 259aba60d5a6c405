# A write could land on one damaged member alone

- **Found by** a model asking what the new checksums do not cover, and then shown on three real nodes.
- **How it showed.** One bit of a record's *revision* flipped in one member's database. A write that was guarded by the revision which that member gave
  was reported as applied, and the other two members did not have it. For a commit, that is receipts which go when the member is replaced.
- **Cause.** Raft replicates the transaction, and each member compares the guards with its own disk. A checksum cannot cover the revision, which is
  not known until the write has landed.
- **Fix.** After a guarded write, the client reads one of its records from a second member, at that revision. If none has it, the call fails, and the first
  member is told to compare its ledger. Ledgers of one or two members are not checked, since they promise to outlast no loss.
- **Not taken:** confirming each guard's revision once, which would cost almost nothing. A member that has missed a seal passes a true, old guard.
- **Such a member also misses writes,** which is [a bug of its own](a-member-that-missed-a-write-answered-reads.md).
- **Test.** `test_a_write_that_landed_on_one_damaged_member_alone_is_not_confirmed`, in `tests/storage/test_damage.py`.
- **Cost.** One more read for every claim and commit, so a receipt waits two more round trips to the ledger. An aggregator must reach two members.

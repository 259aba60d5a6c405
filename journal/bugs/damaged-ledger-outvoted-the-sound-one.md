# A damaged ledger and its copy outvoted the sound one

- **Found by** a model testing the storage nodes, 2 times of 2.
- **How it showed.** One node of three missed 10,000 entries, and one bit flipped in the leader's database. The node came back, was sent that database,
  and passed `/readyz`. At its next restart the one sound node found two against it, and threw its ledger away. Version 1 could never be downloaded again.
- **Cause.** A member was taken for sound as soon as any witness agreed, even the one that it had just been copied from.
- **Fix.** `node/etcd/comparison.py` judges a copy first by its records' checksums. For what those cannot see, copies vote, and a database that came from
  another member has no vote until all have agreed. A node knows such a database by its inode, since etcd renames it into place. With no two votes alike,
  the members stop serving, keep their folders and say so.
- **The obvious fix would have stopped the ledger.** The leader and its copy both find themselves damaged. If both stop, one node is left, with no
  quorum to refill them. Raft's log has checksums of its own, so a damaged member now stops serving and goes on voting. It hands on the lead, and is
  replaced when the others have a majority without it, one at a time.
- **Damage is also found sooner.** A client that gets a damaged record tells that node. Every 10 s a member compares the live keys with one other's.
- **Tests.** `test_a_damaged_database_that_was_copied_is_replaced_on_both_nodes` and the two after it, in `tests/storage/test_damage.py`.
- **Cost.** A starting member reads two witnesses' ledgers and not one. The 10 s comparison is six small calls. A client asks a node every 10 s whether it
  still serves. If a record without a checksum is damaged and no third copy can decide, the ledger waits for an operator.
- **A bug in the first version of this fix.** A founder's database counted as a copy until all had agreed, and the first two founders often served before the
  third ran. They then had no vote for six hours, and one damaged old record stopped the ledger. The new test found it, by failing one time in two.
  Founders now count as originals, and a copy compares again as soon as enough members serve (`test_every_member_comes_to_have_a_vote_on_the_copies`).

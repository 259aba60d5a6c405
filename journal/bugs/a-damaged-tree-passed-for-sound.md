# A member with a damaged database said ready, and failed when it was needed

- **Found by** a model checking the record of clients' requests under disk faults, in one run.
- **How it showed.** One node of three had bits flipped in etcd's files, restarted and was ready. 40 s later came a full stop with another disk emptied. Its etcd then died at every start with "range failed to find revision pair", and rounds waited for a rescue.
- **Cause.** The [walk of the database's tree](one-bit-stopped-a-full-start.md) ran only after a failed start, and it found the damage then. A start that succeeds compares only the live records, so a key out of order among the old ones passes.
  That run's files were not kept. That the same damage was there at the first start, and later misled a search, is inferred.
- **Fix.** The tree is walked before every start. A damaged one is replaced if the others have a majority, and otherwise tried as before.
- **Test.** `test_a_member_with_a_damaged_tree_is_replaced_though_etcd_can_still_run_on_it` in `tests/storage/test_damage.py`. Without the fix the node became ready on that copy. It does not show the later crash.
- **What is left.** A member that was needed for the majority after a full stop keeps such a tree until its next start, which `tests/known_issues/test_storage.py` shows. So does one that is damaged while it runs. The walk checks the order of keys only within a page.
- **Cost.** Each start reads the database once more: 0.2 s for 100,000 records in 56 MiB.
- **Tries and wrong guesses.** Counting such a folder as broken at once was dropped on paper, since a copy that still runs may be the one that makes a majority.

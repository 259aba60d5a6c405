# A rescue offered versions whose files were gone

**Found by** a model testing backup, restore and rescue.

**How it showed.** The surviving disk had missed a change of retention. Every `backup` failed, `release 2` shipped files that no node had, and after `revert 2` no aggregator could serve.

**Cause.** The old ledger's entries were kept as they were. Only later versions were checked, by one file each.

**Fix.** The rescue asks the storage nodes for every file of every version, and clears the flags of what is not whole.

**Test.** `test_training_goes_on_from_the_newest_that_is_whole_whatever_the_ledger_lists` in `tests/operator/test_forgotten.py`.

**Cost.** A rescue reads every kept manifest, and makes one request to each node for 1,000 names. That was not timed with many versions.

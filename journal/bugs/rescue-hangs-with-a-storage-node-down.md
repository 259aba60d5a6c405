# A rescue never finished while one storage node was down

**Found by** a model testing backup, restore and rescue.

**How it showed.** With ledger nodes and a retention, `declare-lost` gave up after 300 s. The live storage nodes stayed at "refilling", so the dead one could not be retired.

**Cause.** The search learned that a file was gone only from a failed read, which says so only once most nodes have refilled. They were waiting for files that the old ledger listed and retention had deleted, and only the search could have ended that.

**Fix.** The search asks what each node holds. It goes on once every node that was not declared lost answers, or a majority that holds manifests does.

**Test.** `test_a_rescue_finishes_while_a_storage_node_is_down` in `tests/operator/test_rescue.py`.

**Cost.** None.

**Tries and wrong guesses.** Any answering majority is not enough. Two emptied nodes beside one sound node that is down would have the rescue give up every version, and the sound node would then sweep them.

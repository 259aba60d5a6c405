# A silent newcomer kept a sound node from restarting

- **Found by** a model testing the ledger. 0.3.0 does the same.
- **How it showed.** A sixth host lost power just as `nodes add` listed it. One of the five was restarted, and waited for the newcomer "to join first, or to be retired".
- **Cause.** From five nodes up, a silent node may be a candidate that holds a forgotten vote, so a restarting node joins anew. That in turn waits while etcd has fewer voters than the list.
- **Fix.** Only etcd's voters can be candidates, so only they are asked.
- **Test.** `test_a_silent_newcomer_holds_up_no_restart`, in `tests/storage/test_sound_nodes.py`.
- **Cost.** None.

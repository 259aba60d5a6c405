# `nodes replace` waited for a node that had died

- **Found by** a model testing the storage nodes.
- **How it showed.** The old host died once it was listed as `storage-2.leaving`. The command gave up after its whole wait.
- **Cause.** It decided once, before its first step, whether the old node works.
- **Fix.** It asks again whenever it is held up between the renaming and the listing of the heir.
- **Test.** `test_a_node_that_dies_while_it_takes_its_new_name_is_still_replaced`, in `tests/storage/test_sound_majority.py`.
- **Cost.** None.

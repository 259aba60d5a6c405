# One call with a wrong cluster id erased the saved state

**Found by.** A model testing the phones.

**How it showed.** The saved update was gone, and release 1 was taken after release 2.

**Cause.** New notes were saved before any server had proved the id.

**Fix.** Another cluster's folder is left as it is until the new cluster's keyring holds.

**Test.** `tests/phone/test_saved_state.py::test_a_call_with_a_wrong_cluster_id_changes_nothing`.

**Cost.** None.

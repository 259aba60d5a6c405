# A phone's own account gave budget back in three ways

**Found by.** A model testing the secrecy of masks and budgets.

| How it showed | Cause | Fix |
|---|---|---|
| Two processes shared a `turns_file`, and 19 of 20 phones spent their bound twice. | Python's lock was for threads. | A file lock, from the read to the write. |
| One flipped bit turned a saved 0.266 into 0.066. | The file had no hash. | Both clients write one, and send nothing if it is wrong. A file of 0.5.0 is read as it is. |
| A second cluster's `default` took the place of the first one's. | Budgets were noted by name, and a namesake is taken to carry the account on. | They are noted by cluster and name. Older notes go to the first cluster that is met. |

The first fix missed a Python client that pins `manifest_key`, as a model that tried to break it found. That now asks a server for the id. One with neither key, on loopback, goes by name.
Without masks, Python's count is in `seen_models`, which the app stores, so the client can neither lock nor check that.

**Test.** In `tests/client/test_secret_text.py`, `test_a_turn_is_paid_under_a_lock_before_the_app_has_the_model` and `test_another_clusters_namesake_is_another_model`.
`tests/phone/test_private_turns.py::test_its_account_is_by_cluster_and_sends_nothing_if_damaged`.

**Cost.** A client of 0.5.0 cannot read the new file, and then sends nothing.

# A Python client without `masking` forgot its masked turns

**Found by** a model testing the clients.

**How it showed.** An app with `max_epsilon` 4.5 trained a masked model of ε = 4, and then an unmasked one through a `Client` with no `masking`. The phone spent 5.88. The library refused the second model.

**Cause.** Masked turns were only in the file that `masking` names. `seen_models` had no trace of them, and said that the phone had its account, so no server was asked. A new phone key, which names another file, had the same effect.

**Fix.** `seen_models` holds a copy of the turns, and the count is the union of the copy and the file. A turn is taken at the download, but apps are told to save after the check-in. So `seen_models` also holds each model's last masked invitation, which counts as taken for any client that lacks that file.

**Test.** `test_masked_turns_outlast_the_masking_even_if_saved_at_the_check_in` in `tests/phone/test_own_account.py`.

**Cost.** `seen_models` grows by one entry for each masked turn. An app that drops `masking` may pay for one turn that it never took, in each model. What release 0.7.0 saved has no copy, so an app must check in once with its `masking` before it drops it.

**What did not work.** Two designs were dropped unbuilt. A copy of taken turns alone misses the last turn of an app that saves only after check-ins. Noting the file's path fails once the app's state moves to another machine.

# A file was called gone while its cluster waited for a restore

**Found by.** A model checking a record of requests.

**How it showed.** Between starting the emptied servers and `restore`, a download of the backed-up release got the final `not_found`. The same call worked afterwards.

**Cause.** The file cache believed the storage nodes, though it had never seen a ledger with a model.

**Fix.** Until it has, a missing file is `unavailable`.

**Test.** `tests/simulation/test_answers.py`: `test_a_file_is_not_called_gone_by_a_server_that_has_not_seen_the_model`.

**Cost.** None.

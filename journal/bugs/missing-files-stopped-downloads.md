# Requests for missing files stopped all downloads

**Found by.** A model testing whether one caller or one fault can shut the others out.

**How it showed.** With one storage node of three frozen, each aggregator got two requests a second for files that do not exist. 1 or 2 rounds closed in 45 s, against 34.

**Cause.** A read waited for the frozen node, although a majority had said that it has no copy. It held one of the file cache's four turns meanwhile. Such reads outlived their requests, and up to 1,024 queued before the round's own files.

**Fix.** The current versions' files have their own turns. Any other name waits in its caller's line and then in a common one, for 2 s at most in each. Its read ends once a majority is sure to have nothing of it and the remaining nodes are late. The same case then closed 45, 40 and 42 rounds.

**Test.** `test_slow_searches_for_missing_files_delay_no_current_file_and_leave_no_queue` in `tests/simulation/test_file_cache.py`, and `test_a_name_that_may_not_exist_waits_for_no_frozen_node` in `tests/storage/test_blobs.py`.

**Cost.** Up to eight names are fetched at once, in place of four. A flood of made-up names can still make a request for an old version from the same address hear `overloaded`.

**Tries and wrong guesses.** At first all other names shared one line of 256. A model testing the fix held 400 requests open, and another caller got 2 and 7 of 10 older files in 20 s, where 0.5.0 gave all. The last test of the file cache is for that.
Ending every read at a sure majority was rejected on reading. Repair and the close need `Lost`, which takes every node's answer, and a slow node may hold the last copy. So only the file cache asks for it.

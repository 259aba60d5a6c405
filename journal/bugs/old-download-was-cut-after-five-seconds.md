# A download of an older file could be cut after five seconds

**Found by.** A lead of a model trying to break the aggregator's fixes.

**How it showed.** By reading: with the cache of files over its budget, a download of an older version's file had 5 s, where it used to have 30.

**Cause.** A send had been made to look for a stall six times in each `idle_s`, and asked the cache at every look.

**Fix.** The cache has no say in a download's first `idle_s`.

**Test.** `tests/aggregator/test_door.py`: `test_a_download_of_an_old_file_has_idle_s_before_the_cache_may_end_it`.

**Cost.** None.

**Tries and wrong guesses.** Asking at every sixth look broke a test that reads from within that question.

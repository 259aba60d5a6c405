# After an `adopt`, a small aggregator never served the release's frozen file

**Found by.** A model testing the clients.

**How it showed.** With `memory_gb` 1.2 and a cold cache, an idle server said `overloaded` for it, for good.

**Cause.** The plan takes all versions to share one frozen file, and leaves room for the largest layer. A file larger than that room was refused even when nothing else was held.

**Fix.** One such file at a time is let by.

**Test.** The last test of `tests/simulation/test_file_cache.py`.

**Cost.** That file is outside `memory_gb`, and the manual says so.

**Tries and wrong guesses.** Counting it in the least that a model needs would keep the bound. It was not tried, since a cluster that fits today would not start after the upgrade.

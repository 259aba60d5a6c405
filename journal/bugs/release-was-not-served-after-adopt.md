# After an `adopt`, a small aggregator never served the release's frozen file

**Found by.** A model testing the clients.

**How it showed.** With `memory_gb` 1.2 and a cold cache, an idle server said `overloaded` for it, for good.

**Cause.** The plan took all versions to share one frozen file, and left room for the largest layer. A file larger than that room was refused even when nothing else was held.

**Fix.** Such a file may use the 64 MiB of the older files too, and the plan keeps the rest of a second frozen file.

**Test.** `test_a_released_file_that_is_larger_than_all_the_room_is_sent_alone` in `tests/simulation/test_file_cache.py`, and `test_the_least_plan_has_room_for_a_release_with_another_frozen_file` in `test_memory_plan.py` beside it.

**Cost.** A model whose frozen file is over 64 MiB larger than its layers' download needs that excess in `memory_gb`.

**Tries and wrong guesses.** The first fix let the file by outside `memory_gb`, so that no cluster would need more. That weakened the bound, and was taken back.

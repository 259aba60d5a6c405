# A small server shrank another server's commits

**Found by** a model trying to break the fixes to placement, one of which caused it.

**How it showed.** An aggregator with 0.6 GB could not take a large model, which the manual allows. At the model's home, with 4 GB, 120 updates then took 61 commits and 5.8 s, in place of 2 and 1.8 s.

**Cause.** The checks of memory had been changed to ask every server, and not only a model's members. The size of logs went through the same function, and so was fitted to a server that could never replay them.

**Fix.** Logs are sized for the members, and for those other servers that could join.

**Test.** `test_logs_are_not_sized_for_a_server_that_is_too_small_to_take_the_model`, in `tests/simulation/test_memory_plan.py`.

**Cost.** One plan of memory for each server, whenever the size of logs is worked out.

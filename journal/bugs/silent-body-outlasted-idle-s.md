# A silent body kept its place for longer than `idle_s`

**Found by.** A model stressing the servers.

**How it showed.** A phone that fell silent in mid-body was cut after 38.6 s, not 30.

**Cause.** Silence was timed from the end of the wait in which the last byte came. A stalled download was likewise judged only once in each `idle_s`.

**Fix.** The reader asks the kernel when the last byte came, and its last wait ends on time. A download is looked at six times in each `idle_s`.

**Test.** `tests/aggregator/test_scratch.py`: `test_a_silent_body_is_timed_from_its_last_byte`. The download's timing has no test of its own.

**Cost.** One system call for each read that ends early, and a wake-up every 5 s for each long download.

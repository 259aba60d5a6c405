# A freeze of over 3.4 hours ended the watch on load and certificates

**Found by.** A model stressing the servers, with SIGSTOP and a faked clock.

**How it showed.** The aggregator went on serving, logged nothing, and never loaded a renewed certificate.

**Cause.** `Headroom.observe` raised 1.06 to the power of the seconds since its last call, which overflows from 12,182. Nothing watched the task.

**Fix.** The growth counts at most ten minutes, and the task runs under the supervisor.

**Test.** `tests/aggregator/test_headroom.py`: `test_a_process_may_be_frozen_for_days`.

**Cost.** None.

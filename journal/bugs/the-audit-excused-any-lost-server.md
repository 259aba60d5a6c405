# The audit excused any body whose server was lost

**Found by.** A model reading the audit's excuses against the manual's table of waits.

**How it showed.** By reading. A close that did not wait at all for a fenced aggregator's phones would have passed `arrived`.

**Cause.** The check asked only whether the server had left or frozen. It also looked only at bodies that got an answer, and a killed server gives none.

**Fix.** The record now has the time of each seal. If a server had taken a whole body, was then lost, and the phone was never counted, the seal must be 2 × `flush_s` after that request began. If the server froze and was not fenced, it must be `flush_s` after.
The wait really begins at the fence, which is later, but a log cannot show that moment exactly.

**Test.** `seal_too_soon_after_a_fence` and `seal_too_soon_over_a_frozen_server` in `tests/audit/corruptions.py`.

**Cost.** None. The check is seldom exercised, since nearly every phone sends again in time: once in a run with 15 faults. A run reports the count.

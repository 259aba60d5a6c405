# A cancelled survey printed "coroutine 'Peers.info' was never awaited"

- **Found by** a model reading the tests' warnings.
- **Cause.** `Peers.survey` made each call's coroutine outside the task that would await it. A task that is cancelled before its first step runs nothing.
- **Fix.** The task makes the call.
- **Test.** `test_a_survey_that_is_cancelled_at_once_leaves_no_call_unawaited`, in `tests/storage/test_connections.py`.
- **Cost.** None.

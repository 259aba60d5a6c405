# A failed download left its task half cancelled

**Found by.** A model testing recovery.

**How it showed.** After one failed `download`, a later `submit` that was refused before its body raised `CancelledError`.

**Cause.** On Python 3.11.7, a `TaskGroup` whose child fails while it is exiting cancels its parent, and does not take that back. aiohttp reads `cancelling()`, and so let its own writer's cancellation out.

**Fix.** `download` uses `support.tasks.each`, which never cancels its caller.

**Test.** `test_a_failed_download_leaves_its_task_uncancelled` in `tests/client/test_answers.py`.

**Cost.** None.

# On Python 3.14 a waiter that left logged an error

- **Found by** a model running the servers' tests on Python 3.14.
- **How it showed.** A simulation in which a read of storage fails ended with that error, though it had been handled. A server would log a traceback for each request that had stopped waiting.
- **Cause.** From 3.14, `asyncio.shield` reports the failure of shared work to the loop once for every waiter that was cancelled.
- **Fix.** `sharing.shielded` takes its place everywhere.
- **Test.** `tests/support/test_sharing.py`. It can fail for this cause only on 3.14 or later.
- **Cost.** None. It has one callback fewer.

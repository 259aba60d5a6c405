# A draining aggregator logged a traceback

**Found by.** A model recording requests under faults, during upgrades and changes of a pool.

**How it showed.** Once, an aggregator that had been told to stop logged asyncio's `InvalidStateError`. Nothing was lost.

**Cause.** A peer connected in the very turn of the loop in which the listener was cancelled. Python 3.11's `sock_accept` then still accepts, and sets the result of a cancelled future.

**Fix.** The listener waits until its socket can be read, and accepts by itself. So a cancelled wait takes no connection.

**Test.** The last test of `tests/aggregator/test_peers.py` puts both in one turn. Without the fix it logs that same error.

**Cost.** Not measured. It makes the same system calls.

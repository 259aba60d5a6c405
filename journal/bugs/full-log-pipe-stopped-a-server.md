# A log that nobody read stopped its server

**Found by.** A lead of a model stressing the servers.

**How it showed.** With standard error on a pipe that was not read, the first line past the pipe's 64 KiB blocked for good. In a server that is the event loop, so one stuck collector could stop every node that it serves.

**Cause.** Lines were written by their caller.

**Fix.** A thread writes them. The caller waits up to 0.1 s for its own line, unless the thread is behind already. Past 10,000 waiting lines the rest are dropped, and `logs_dropped` counts them.

**Test.** `tests/support/test_logs.py`.

**Cost.** A visit to a thread for each line. Lines that are waiting die with the process.

**Tries and wrong guesses.** The standard library's queue was rejected. It never waits, so a kill would take the last lines of a healthy log too.

# A process ended without its count of dropped lines

**Found by** CI on a busy machine. The test of a full pipe failed once with `KeyError: 'lines'`.

**Cause.** There were two, and that run kept too little to say which it met.

- The count of dropped lines was written only in front of the next line that was kept. If the last lines of a process were dropped, nothing ever said so.
- The test expected one run of dropped lines. A writer that gets little time fills its queue before the pipe is full, and then drops lines in several runs.

**Fix.** The writer reports the count itself when its queue becomes empty. The count now has a lock, since two threads take it.

**Test.** `test_a_full_pipe_holds_nothing_up_and_every_line_is_written_or_counted` in `tests/support/test_logs.py` now follows the lines' numbers through every count, so each line must be written or counted in its place. Its second case logs the last line while the pipe is still full, and fails without the fix.

A second reader found that our first version also passed a logger that never writes again after an overflow. The first case therefore still demands that the last line is written.

**Cost.** None that we could see. A process whose log is never read still ends after 2 s, with no count.

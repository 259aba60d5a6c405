# The soak took etcd's cycle of log files for a leak

**Found by.** A model running the soak of 2,000 rounds.

**How it showed.** The script failed because etcd's log was 192 MB in one sample, and 128 MB before and after.

**Cause.** The check was wrong. etcd's log is made of files of 64 MB, and nodes tell it to keep two. It begins a third when the second is full, and deletes the oldest at its next purge, which comes every 30 s.
Two real nodes under steady writes began three files in 318 s. Each time that there were three, the oldest went again, after 23 and 11 s.
The check compared the last quarter's peak with the second quarter's, so its verdict depended on where the samples fell in that cycle.

**Fix.** Every sample is now held to two files. The oldest of three is left out only for 35 s after the newest was begun. The old check would have passed a log of any size that had stopped growing by mid-run.

**Test.** `tests/chaos/test_soak.py`.

**Cost.** None.

# A close began its wait again and again

**Found by** a model recording requests under faults, on nearly full disks, just after nodes had begun to [keep room for versions](../room-for-versions.md).

**How it showed.** The nodes refused commits, as they should. Three rounds began to close on time, and were published 100 to 112 s later. A fourth waited until space was freed, after three minutes. Nothing was lost.
The test of that room had missed it, because it stopped its phones first.

```sh
journal/experiments/peak_storm/storm.py RECORD --kind plain --width 160 --seconds 170 --pace 50 --fill --left-mb 272 --control
```

**Cause.** A close waits at most 65 s for commits. The leader timed that in its incarnation, which ends when a commit has failed for 15 s. Its small trial write then landed, it took the phones' bodies again, and their commit failed again. So every aggregator started afresh within the 65 s, for as long as phones kept sending.

**Fix.** The process keeps the stopwatch, and hands it to each incarnation. Every member runs one, so a change of leader does not restart it either. A process that restarts still begins at 0.

We first thought of having the nodes refuse trial writes too. But free space comes and goes with other models' rounds, and the same endless wait follows from any storage that takes small writes and fails commits.

**Test.** `tests/simulation/test_full_disks.py`, which the finder wrote. In a like case without the fix, two servers had not published after 600 simulated seconds. With it, one to three servers publish 63 to 65 s after the deadline.

**Cost.** In a long outage of commits, a body that was given up can now miss its round after those 65 s, as the guarantees always allowed.

**Still open.** The finder ran the same storm on the fix. Two small rounds were published 63 and 72 s after they began to close. Three busy ones were still closing after 122 s, when space was freed.
On real nodes, each replay frees its logs, so a few commits land every 30 to 60 s. The 65 s run from the last commit that landed, and so begin again. Each such commit counts more phones, so the wait does end. `tests/known_issues/test_nearly_full_disks.py` shows it. No fix was tried, since the source was frozen. One would be a bound on the whole phase.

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

**That was not enough.** The finder ran the same storm on the fix. Two small rounds were published 63 and 72 s after they began to close. Three busy ones were still closing after 122 s, when space was freed.
On real nodes, each replay frees its logs, so a few commits land every 30 to 60 s. The 65 s run from the last commit that landed, and so begin again. Each such commit counts more phones, so the wait does end.

**Second fix, in 0.8.0.** `closing/waiting.py` bounds the whole phase at 65 s. Only a member's *backlog* prolongs that: uploads that it has held since before the close, while its commits keep landing. The leader tells from what beats already carry, since `commit_s` is at least as long as any body has waited. An incarnation that joined during the close has no backlog. The waits for orphans count too, where each used to stop the clock.

| Tried or weighed | Outcome |
|---|---|
| One fixed deadline | It drops arrived uploads that slow storage would have taken. |
| Each commit of a backlog gives the whole close 65 s more | It failed the test. One such commit landed early in the close, its aggregator then gave up, and the close waited on for nothing. |
| **It gives them only while the backlog lasts,** and 20 s more for its phones to send again | Chosen. |
| The close's start in the ledger | Not done. It needs a new field, and matters only if every member's process restarts within each 65 s while some body stays given up. |

**Tests.** `test_a_round_is_published_soon_though_full_nodes_take_a_commit_now_and_then`, which was an expected failure, and `test_uploads_that_had_arrived_are_counted_however_long_slow_nodes_take_them_in_turn`, which a fixed deadline fails.

**Cost.** A body that is sent again during a close has only what is left of the 65 s, however slow storage is.

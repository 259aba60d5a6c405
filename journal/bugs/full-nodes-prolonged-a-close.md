# Phones that full nodes refuse prolong a close (open)

**Found by** a model recording requests at peak load, an hour after [nodes began to keep room for versions](../room-for-versions.md). No receipt was lost.

**How it showed.** Three nodes had a few megabytes left, and refused commits as they should. Phones kept coming. Three rounds began to close on time, and were published 100 to 112 s later. A fourth model's round waited until space was freed, after three minutes. In another run, four rounds were still closing after 60 s.

```sh
journal/experiments/peak_storm/storm.py RECORD --kind plain --width 160 --seconds 170 --pace 50 --fill --left-mb 272 --control
```

**Cause.** An aggregator whose commit is refused fences itself after 15 s, and takes no work until a trial write lands. A trial is smaller than a commit, so it does land. The aggregator then takes the bodies that the close is waiting for, fails again, and is fenced again. Each fence begins the close's wait anew.
`test_small_disks.py` stops its phones before the close, so it did not show this.

**Test.** `tests/known_issues/test_full_disks.py`. With phones that try once, the round is published in time. With phones that keep trying, it is not.

# Stalled readers held the kernel's budget for downloads

**Found by.** A reading of the download lane.

**How it showed.** A hundred readers that took nothing held 99.7% of the 144 MiB. Until `idle_s` ended them, other downloads went in steps of 64 KiB, which costs processor time. No answer changed, and [they did not shut the door](slow-phones-shut-an-idle-link.md).

**Cause.** A connection had its whole share, up to 4 MiB, from its first byte. The kernel gives those bytes back only with the connection.

**Fix.** A connection earns its share: 64 KiB, and a quarter of what it has been sent.

**Test.** `tests/support/test_hostile_peers.py`: `test_a_reader_gets_no_more_of_the_kernels_budget_than_it_has_earned`.

**Cost.** None that `experiments/download_costs.py` shows. In three runs side by side, on a busy machine, it gave 0.576, 0.536 and 0.496 core-s a GB, against 0.580, 0.535 and 0.495.
A fast reader's first megabytes come in more steps, and on a lane that naps each may wait 20 ms.

**What is left.** Readers that each take several megabytes and then stall, one after another, can still use it up. They must read about four times the budget in every `idle_s`, which is 150 Mbit/s. That is an expected failure in `tests/known_issues/test_servers.py`.
Such a reader looks like any other until it stalls, so only cutting it off early would help. That would also cut phones in a tunnel, and many at once after a few seconds' outage, to save only processor time.

**Weighed, by arithmetic.** A share is a sixteenth of what is left. Dividing by the number of readers instead leaves 5.7% after a hundred, which is a share of 82 KB for the next.

# Stalled readers held the kernel's budget for downloads

**Found by.** A reading of the download lane.

**How it showed.** A hundred readers that took nothing held 99.7% of the 144 MiB. Until `idle_s` ended them, other downloads went in steps of 64 KiB, which costs processor time. No answer changed, and [they did not shut the door](slow-phones-shut-an-idle-link.md).

**Cause.** A connection had its whole share, up to 4 MiB, from its first byte. The kernel gives those bytes back only with the connection.

**Fix.** A connection earns its share: 64 KiB, and a quarter of what it has been sent.

**Test.** `tests/support/test_hostile_peers.py`: `test_a_reader_gets_no_more_of_the_kernels_budget_than_it_has_earned`.

**Cost.** None that `experiments/download_costs.py` shows. In three runs side by side, on a busy machine, it gave 0.576, 0.536 and 0.496 core-s a GB, against 0.580, 0.535 and 0.495.
A fast reader's first megabytes come in more steps, and on a lane that naps each may wait 20 ms.

**Readers that stall later.** Those that each took several megabytes first could still use it up. Such a reader looks like any other until it stalls, so only cutting it off helps. That is now done after a sixth of `idle_s`, but only if over three quarters of the budget are taken and the kernel holds over 256 KiB for this reader. A mere crowd has small shares, and a quiet server has room, so a phone in a tunnel is seldom cut, and then resumes. To keep the budget full, readers must now take about 900 Mbit/s, for 150. `tests/aggregator/test_door.py::test_a_reader_that_stalls_on_megabytes_gives_them_back_only_if_others_need_them` shows both cases.

**Weighed, by arithmetic.** A share is a sixteenth of what is left. Dividing by the number of readers instead leaves 5.7% after a hundred, which is a share of 82 KB for the next.

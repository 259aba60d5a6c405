# Stalled readers hold the kernel's budget for downloads (open)

**Found by.** A reading of the download lane.

**How it shows.** A hundred readers that stall hold 99.7% of the 144 MiB. Until `idle_s` ends them, other downloads go in steps of 64 KiB, which costs processor time. No answer changes, and [they no longer shut the door](slow-phones-shut-an-idle-link.md).

**Why it stays.** A reader that is about to stall looks like any other, so it has its share when it stalls. The kernel gives those bytes back only with the connection, and a phone is allowed `idle_s` of silence. The sum is held to `memory_mb`. So whatever share sound readers get, some number of stalled ones leaves none.

**What was weighed, by arithmetic.** A share is a sixteenth of what is left. Dividing by the number of readers instead leaves 5.7% after a hundred, which is a share of 82 KB for the next: little more than the 64 KiB that any has.
A share that grows with what a reader has taken helps only against those that never read. Cutting silent readers early when the budget is short would cut every phone in a tunnel, since a busy server's budget is always short.

**Test.** An expected failure in `tests/known_issues/test_servers.py`.

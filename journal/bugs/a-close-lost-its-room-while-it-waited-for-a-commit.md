# A close lost its room while it waited for a commit

Found by a model testing overload.

**How it showed.** A model of 40M values waited 14 s for its last commits. A second of that size began to close after 10 s, though there is room for only one.

**The cause.** A close renewed its place only once it was sealed. Until then it looked stuck.

**The fix.** The leader renews the place each second while the round is closing, and while it stores a lost server's sums. That is part of [one queue of closes](../one-queue-of-closes.md).

**The test.** `test_a_close_tells_the_cluster_while_it_waits_for_its_last_commit` in `tests/simulation/test_far_closes.py`.

**The cost.** A message a second. A close that waits for a lost server's phones now keeps others waiting too, for a minute at most.

# A voter that had caught up lacked the note of a suspension

- **Found by** a model timing the faults beside a dead site, under load, in one run of six.
- **How it showed.** One node of three was suspended. A second came back on an old disk, and was ready. At once the power failed again, and the third disk was emptied. The two waited for the dead node until it returned. Nothing was lost.
- **Cause.** A start passes over a suspended node only if some disk has a note that the voters have committed without it. The old disk lacked that, and made its own only at its next look, up to 2 s after it said ready. The model of suspension keeps the note once for all nodes, so no disk could lose it there.
- **Fix.** A node takes over the note of any other in its history, before it serves. The rule already believed that note from the other's report.
- **Test.** `test_the_second_voters_disk_may_go_the_moment_that_the_first_is_ready_again`.
- **Cost.** None.

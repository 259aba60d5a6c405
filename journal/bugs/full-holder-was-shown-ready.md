# Holders that could not vote were listed as ready

**Found by** a model testing masked rounds under faults.

**How it showed.** Two holders had full disks and failed `/readyz`. `status` called all nine ready.

**Cause.** The greeting ignored the holder's own trouble.

**Fix.** It carries that, and aggregators count such a holder as down.

**Test.** `test_a_holder_whose_disk_takes_no_vote_is_not_ready` in `tests/holder/test_server.py`.

**Cost.** Not measured.

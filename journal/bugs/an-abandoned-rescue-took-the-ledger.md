# A rescue that had been given up came back and took the ledger

**Found by.** a model trying to break the rescue from one voter.

**How it showed.** The node that began a rescue was cut off before another had joined. The two lost disks were found, and the cluster went on from them. When the link came back, both gave up their logs for the stale one with no command, and the open round was lost.

**Cause.** That node's etcd told the others that they were removed, so they restarted. They then saw a running member whose history came after theirs, which was all that giving up a log asked for.

**Fix.** A log is given up for a rescue that has never served only if the rule itself would rescue, and the node has the operator's word. A member of such a rescue stops once it sees half of the logs, and the others wait for that before they start.

**Test.** `test_a_rescue_that_never_served_gives_way_to_disks_that_were_found` in `tests/storage/test_rescuing.py`.

**Cost.** The others' members restart once.

**Tries that failed.** The same case had been thought through for a node that restarts, and not for one that runs on. The fix's first run showed that a promoted learner went on reporting that no write rested on it. `test_a_learner_that_has_got_its_vote_is_no_longer_spared` in `tests/storage/test_joining.py` fails without that line.

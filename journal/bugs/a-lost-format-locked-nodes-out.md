# A node that missed a rescue locked the others out of their disks

**Found by.** A model testing upgrades from 0.7.0, on real processes.

**How it showed.** An upgrade was finished while one node was down. The ledger was then rescued from that node, so the upgrade was unfinished again. A node that had seen the finish returned. At their next restart the two nodes of the earlier release said "An upgrade has been finished", and never started on those disks again.

**Cause.** A node's note of the ledger's format only rose, and outlived the ledger that it came from. A starting node took that note from any other, and wrote it on its own disk for good.

**Fix.** A node that reads a lower format than it has noted lowers its note, if the same read shows a finished rescue. Not sooner, since a rescue takes the highest format that any node has seen. After a rescue, a starting node believes only a node that follows it and has read the ledger.

**Test.** `tests/storage/test_lost_format.py`.

**Cost.** While a rescue is unfinished, a node that has seen a later format reads the ledger twice as often. A node of 0.7.0 still believes any note, so it can be locked out if it starts in the seconds before the returning node has read the ledger.

# An old disk started alone, and a sound node gave up its ledger for it

**Found by.** a model testing the storage nodes under faults.

**How it showed.** A cluster had grown from one node to three. The first node came up early on a snapshot from before. `latest` went from 4 to 1, and version 2 was published twice.

**Cause.** The disk's list won over the settings, so the node waited for nobody. The sound nodes took any serving node as their guide.

**Fix.** One test, `Listing.outgrows`: an old list's voters are no majority of a later list's. Only then can old disks, within the losses allowed, make a quorum by themselves.

- A node with a log waits for a majority of its settings' voters, if its disk has never known most of them. It notes every address that it has seen listed, so settings that still name retired nodes hold nothing up.
- If its settings are old too it cannot know, and starts. Nodes refuse it as a guide, and so do clients that have heard a later list. It stops when the first of them calls, and its log then counts as empty, since its term may have passed theirs. [Later work](../telling-an-old-disk.md) has it told before it starts.
- Lists were ordered by the epoch, which each start raises, so a ledger that ran alone could overtake the true one. They are now ordered by the last change of the nodes first.

**Test.** `tests/storage/test_old_lists.py`.

**Cost.** A node whose settings list newcomers as half or more of the voters waits at a full start until they run.

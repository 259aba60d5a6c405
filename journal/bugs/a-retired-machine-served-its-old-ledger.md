# A retired machine served its old ledger

- **Found by** a model testing the storage nodes. The manual named a narrower case as a limit.
- **How it showed.** A cluster grew from one node to three, and the first was replaced. An image of that first machine was then started, with its aggregator, while all three current nodes ran.
  `latest` went from 4 to 1, version 2 got a second manifest, and a receipt became `stale`.
- **Cause.** Such a machine [can only be told](../telling-an-old-disk.md), and nodes called only the first of today's voters. Nobody called a retired address.
  The same gap had two more cases: a storage node whose ledger has moved to other machines, and an address that left and came back, and so is listed last.
- **Fix.** Each node notes in `node.json` every address that it has seen leave the voters, takes over the other nodes' notes before it serves, and calls them all once a second.
  A disk of an earlier release begins with the addresses that it has known. A retired node that is told now notes that too, so its next start needs no call.
- **Not taken.** A record in the ledger. A rescue takes the ledger back, and clusters that changed under 0.5.0 have the addresses only in their nodes' notes.
  Nor is the list ever cut: an image does not age.
- **A try that failed.** The note was first taken in the voter's look. A node that only stores blobs never gets there, and the test's second case showed it.
- **Test.** `test_an_image_of_a_former_voter_is_told_and_remembers`, in `tests/storage/test_old_lists.py`.
- **Cost.** One attempt to connect each second, from each node to each former voter. Not measured. Names are now looked up on threads of their own, since a retired host's may never resolve.
- **What remains.** An image that nobody can call is exactly the cluster as it once was. That includes one whose certificate authority has since been replaced: it can believe no caller. [No fix is possible](../necessary-waits.md#a-restored-machine-that-nobody-can-call), and it is an expected failure in `tests/known_issues/test_storage.py`.

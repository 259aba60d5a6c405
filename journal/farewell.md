# A restart in good order is a pause

**This was built and taken out again,** since [a snapshot could still lose a write](#a-witness-that-was-passed-over) that the plain rule keeps. `experiments/farewell.patch` has its code, its model and its tests.

## The problem

With one node of three or four dead, [a restart of another stopped the ledger](bugs/a-restart-beside-a-dead-node-stopped-rounds.md). [The start-up rule](start-up-rule.md) takes every disk for an old one, so without a quorum it waits for every node.
[Two earlier tries](one-of-four.md) let a possibly old disk start, and argued that the others would outvote it. Both lost a write when the members changed.

## The choice

This one shows that the disk is *not* old. Raft already survives a restart that forgets nothing, whatever the members are.

A node that stops its own etcd then tells the other voters, who note that in memory. On its disk it notes which did, and a hash of its log. It may later start with no barrier if its log has that hash, and most of those witnesses, who with it are a majority, still have the note.
A copy of the disk from that stop would pass too. So the notes must be gone before anything makes that disk old, or relies on its being stopped:

| Guard | The model's shortest loss without it |
|---|---|
| Most of the witnesses are needed, and the start takes their notes back | It starts by one witness, writes, is put back, and starts by the other. |
| A start by the barrier takes them back | It starts, writes, is put back, and starts by the notes. |
| Any node's start among the best logs takes back all notes | Another disk is put back, and starts as one of a bare majority. The stopped node then starts as well, and those two elect. |

Two more guards are outside the model, and have tests on real nodes. A witness that was passed over drops its note when it sees the node run. And files that were put back under a running etcd get no farewell, if they lack what it had committed.

| `Model(farewell=True)`, one lost or old disk, one node may join anew | States | Result |
|---|---|---|
| Three nodes, two entries, as the tests run it | 58,742 | Safe |
| Four nodes, one entry | 222,532 | Safe |
| A fourth is added, two entries | | Stopped unfinished |

## The options

| Option | Verdict |
|---|---|
| Those that ran on remember how far this log had come | They may have been cut off while it went further. That is [`start_without_silent_s`](start-without-silent.md), which can lose a write. |
| Note only how many witnesses there are | As first written. One whose answer was lost then vouched for a second start. The model loses no answers, so only reading found it. |
| A mark of a clean stop on the disk alone | A copy has it too. Copies are often taken during a stop. |
| The witnesses keep the note on their disks | It would outlast a full stop, and so would an old copy of it. Not built. |
| Only a witness that serves counts, until its own member stops | The first draft. Nothing needs it, and [a new authority](bugs/a-new-authority-beside-a-dead-node-stopped-rounds.md) stops every member at once. |

## The wait that remains

After a crash or a power cut there is no farewell. Among three nodes that wait is necessary. Let C be silent, A have run on, and B be starting:

1. C died, and B crashed.
2. At that same moment A was cut off instead, and B's disk was copied. B and C committed a write. Then C died, and the copy was put back.

A and B hold the same bytes in both. In the second only C has the write, and it will have it when it returns. `status` names `nodes declare-lost`, which is the operator's word that it was the first.
Among four we have no such proof, only the two failed rules.

A node that is stopped again before it is ready gives no farewell either.

## A witness that was passed over

A model testing this published a version twice. It froze the only witness, had the other two start without it, put back a copy from the stop, and thawed the witness. No start can take a note from a node that it cannot reach, and the model's dead nodes lose theirs.
The log's hash now includes the time at which its inode last changed, which no copy of files keeps. A change of owner therefore ends a farewell too.
A snapshot of the file system would still pass. That takes a witness that was declared lost or passed over, an old disk, and a third node that is silent. Notes that lapse, and a start that outwaits them, would close it. That was not built.

## The cost

A stop in good order reads the log's last file and calls each voter, for at most 5 s. A start reads that file once more, and one among the best logs asks every node once more. Times were not measured.

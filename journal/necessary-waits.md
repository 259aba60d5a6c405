# Histories that look the same to the ledger

Each case has two histories that leave the nodes that answer with the same disks, memory and messages. Whatever a rule does in one, it does in the other.
A disk that is put back counts as one loss. A node that is silent counts as none, since it may return.

## A restart beside a dead node of three

A runs on, B is starting, and C is silent.

1. C died, and B restarted.
2. At that moment A was cut off instead, and a snapshot was taken of B's disk. B and C committed a write. C went silent, the snapshot was put back, and A's link returned.

If A and B go on, the second loses a write to one lost disk. So they wait, and `status` names `layerfold nodes declare-lost C`, which is the operator's word that it was the first.

A stop in good order adds a message from B to A, and [we tried to build on that](farewell.md). But the second history can have it too: B stops, the snapshot is taken, A is cut off and declared lost, and B and C start and write.
Only a note that lapses by the clock could tell those apart, and no promise may rest on a clock.

Both histories need C to have its vote. [If the others take it in time](suspended-votes.md), the second cannot happen.

## After a full stop, or with too few that ran on

The same holds at any size, wherever the silent nodes and a minority of the restarted ones are a majority. A write may be on just those.

## A restart beside a dead node of four

Here there are no such histories: every write is on one of the two that ran on. The wait is not necessary, and [a later rule](a-fourth-voter.md) ended it. [Two rules](one-of-four.md) and the farewell lost writes. `experiments/beside_one_dead_of_four.py` has two more.

| Way | In the model | Verdict |
|---|---|---|
| The others take the silent member's vote, so that two of three can commit a barrier | Safe with one lost disk, in 139,739 states. With two it goes back unmarked, where today it loses nothing. | It lowers what the cluster outlasts, unasked. `nodes retire` does the same on the operator's word. |
| One of four starts if all four count by the same members | Safe, in 680,880 states | The model sees the silent node's disk, and real nodes could only remember it. It also has no entry that is never committed, on which this rule's guards would rest. Not built. |

## A snapshot under `start_without_silent_s`

1. Power failed everywhere. A and B came back, and C's site stayed dark.
2. Power failed at A alone, and a snapshot was taken of B's disk. B and C committed a write. C went dark, B was started from the snapshot, and A came back.

A snapshot keeps every byte, inode and time, so nothing on the machine differs. The setting is the operator's word, given beforehand, that it is always the first. Without it the nodes wait.
A counter outside the disk, as in a TPM, goes back with a virtual machine too. A third party that saw the write would be one more voter, and can be silent like C.
The model finds these steps, as an expected failure in `tests/known_issues/test_storage.py`.

## A restored machine that nobody can call

1. A cluster of one was switched off for a month, and is switched on.
2. It grew meanwhile, and the first machine was replaced. An image of that machine is started, with its old clients' settings, where no later node can call it.

The machine and its clients get no message in either. The first must serve, so the second does. To wait would need an operator's word at every start of every cluster, since any may have been outgrown.
[Everyone who can know](telling-an-old-disk.md) already tells it. This too is an expected failure.

## The waits of a storm

`experiments/ledger_storm/storm.py SEED 70` ran seeds 7100 to 7129, ten each on three, four and five nodes, with TLS. Ten ran at once on four cores, so each got through few episodes: 71 faults, 15 changes of nodes, and beside a dead node five restarts and two new authorities.
None of 2,586 receipts was lost, and none of 109 versions went back. Once the faults had ended, all nodes were ready within 22 s. Twelve times a fault was held for a minute with no receipt:

| Seeds | Waits | What had happened | Necessary |
|---|---|---|---|
| 7108, 7127 | 3 | No node ran: the storm's own full stop was waiting to kill a node with a hung disk | Yes |
| 7116, 7121, 7122 | 4 | A full stop, with a node still silent | Yes |
| 7114, 7117, 7120, 7129 | 4 | A restart beside a dead node of four. `declare-lost` ended each. | No |
| 7110 | 1 | [A full stop across a cut link](bugs/a-full-stop-across-a-cut-link-waits.md) | No |

Ten seeds from 7000 on were given up, since the storm's tokens did not yet name their cluster.

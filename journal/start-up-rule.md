# Starting etcd on a disk that may have forgotten

## The problem

Raft is safe only if a member remembers its log and its vote. Operators restore snapshots of disks, replace disks, and
own disks that rot. On three members, put an older copy back on one while the only other up-to-date member is down, and
a committed value goes from 2 back to 1. `test_plain_etcd_loses_a_committed_write_to_an_old_disk` does that, and the test
after it keeps the value on the same disks. Nothing on a disk shows that it is old, so one rule must cover every start.

The first draft: if the others have a quorum, commit a write (the barrier) through them before starting. If not, wait
for every node and start the majority with the best logs. It had been reasoned about but never checked.

## The model

`tests/storage/model.py` is a breadth-first search over Raft's elections, replication and commits, with restarts. On up
to a minority of those, the disk goes back to any earlier log and term, or to nothing. Candidates and leaders keep the
votes and acknowledgements that a node has forgotten. It calls the product's `startup.decide`, and since 0.5.0 [its whole step](member-as-a-step.md). It fails on two leaders in
one term, on a commit that overwrites another, and on a cluster founded over one in use. Nodes have no names, so
symmetric states are one.

It broke the first draft, and then four rules that we believed complete: the fixed token, "any barrier" and the last two.
The other rows each take away one part of the final rule, to show that it is needed.

| Rule | Nodes | States | Shortest counter-example |
|---|---|---|---|
| Plain etcd | 3 | 1,289 | A and B stand in one term. X votes for A, loses its disk, and votes for B. |
| Without a quorum, hear from a majority only | 3 | 1,297 | The same. |
| First draft: the best majority starts | 3 | 1,388 | The same, because members that kept running were not counted in that majority. |
| Count them, and decide on one look | 3 | 27,072 | Two nodes each see the last place free, both start, and elect without the best log. |
| Look twice, but take the barrier unannounced | 3 | 31,625 | X passes the barrier and pauses while it still says "waiting". Y forgets and takes the last place. Both start. |
| A fixed founding token | 3 | 83,915 | A founder restarts before the cluster has formed, and votes twice in term 1. |
| Any barrier is enough | 5 | 1,513 | A wins with X's vote while B has two. X forgets, and its barrier misses B. X gives B the third. |
| Members that ran on without a quorum may stay | 5 | 84,726 | The same B, with X coming in by the second way. |
| A log of the barrier's term cannot vote twice | 5 | 1,171,932 | B stands in a higher term and gets X's vote. X rejoins and helps to commit. Y forgets that commit, and gives B the third vote. |
| A member that was asked to stop may start at once | 5 | 1,804,062 | R starts, stands, and gets the vote of S, which then stops. X takes S's place and gives R the third vote, without the best log. |

The "any barrier" case was the wrong guess that mattered. We had a proof that the barrier makes a forgotten vote
harmless, since a candidate who lacks the barrier cannot collect votes afterwards. It missed the candidate who has
collected them already and needs only X. With three nodes the barrier reaches everyone, so it shows only from five up.
The next to last row was an attempt to spare intact disks the cost of that fix. The last was our first cure for a livelock
(below). It showed that a bare majority is no bar if its places can change hands during one election.

The rule that stands:

| Nodes | Terms | Log entries | Restarts | States | |
|---|---|---|---|---|---|
| 3 | 3 | 4 | 5 | 2,668,842 | safe |
| 3, from empty disks | 2 | 3 | 4 | 681,166 | safe |
| 5 | 1 | 3 | 5 | 369,264 | safe |
| 5 | 2 | 3 | 2 | 1,278,250 | safe, before the later term replaced joining anew. Not run to its end since: a later run was stopped at 6.2 million states, with no loss found. |
| 5 | 2 | 2 | 3 | 4,681,574 | The same |

That model had only odd sizes and sound disks, and did not ask whether nodes ever start. Four bugs lay in what it left out. It now has even sizes, a node that is
being added or retired, learners and disks that cannot be read. From every state it also looks for a way to a running quorum with no command.

| Nodes | Case | Terms | Restarts | States | The rule of 0.3.0 |
|---|---|---|---|---|---|
| 2 | | 3 | 5 | 3,185 | Not run |
| 4 | | 2 | 4 | 711,637 | [Waits for ever](bugs/four-nodes-waited-for-each-other.md) after a full stop |
| 6 | After a full stop | 1 | 2 | 48,991 | The same |
| 2, 3, 4 | One is being added | 2 | 3 | 466, 2,927, 251,572 | Waits for [a learner](bugs/learner-held-a-place-in-the-majority.md) or [a newcomer](bugs/second-node-blocked-the-firsts-restart.md) |
| 5 | One is being added | 1 | 3 | 15,294 | Not run |
| 2, 3, 4 | One is being retired | 2 | 3 | 96, 1,109, 64,514 | Waits, among four |
| 3 | Disks cannot be read | 2 | 4 | 306,467 | [Overwrites a commit](bugs/read-only-disk-counted-as-empty.md) |

Today's rule passes every row. During a change of the list, a disk may be emptied and not put back, as the manual says. The model takes each look at the other nodes,
each barrier and each promotion as one step. It treats the catching up of a sound node that becomes a learner as instant. It finds the livelock of 0.3.0 only because it
is told that a node which tries the barrier without a quorum always says "starting".

On real nodes, `python -m journal.experiments.full_stops 20 2 3 4 5 6 7` makes 20 full stops of each size, by SIGTERM and SIGKILL in turn. All ended ready with no command.
They ran on four shared cores, and the times include Python's start. The second run came after [rescues began from one voter](rescue-from-one-voter.md).

| Nodes | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|
| Median, s | 3.2 | 4.0 | 4.4 | 2.9 | 6.3 | 6.2 |
| Slowest, s | 4.8 | 7.8 | 7.1 | 4.7 | 7.5 | 7.7 |
| Second run: median, s | 3.4 | 3.7 | 4.1 | 3.8 | 4.9 | 4.7 |
| Second run: slowest, s | 3.8 | 4.4 | 5.6 | 5.2 | 6.4 | 6.5 |

## A new cluster, or a lost one?

Both look like empty disks. A node records `formed` once its member has agreed with another. Nodes found a cluster only
if all answer and none is formed, and the first record is written only when all are. A majority of empty disks beside a
formed one waits for an operator.

## Keep the identity, or join anew?

The usual way back for an empty member is to remove it and add a learner. That shrinks the quorum meanwhile: if two of
five did it together, a write would need only two disks. So an empty member normally keeps its identity. The leader
remembers how much log it had and would crash it ("tocommit out of range"), so the node first moves the leadership,
which costs one short pause. It joins as a learner, one node at a time, in two cases only: it has no log and a member that might be a
candidate has not seen the barrier, or the list of nodes has ever changed, since replaying the log would pass through
lists in which today's minority is a quorum.

A retired node leaves etcd before it leaves our list. The other order was written first, and could leave a ledger that
never starts: the rule starts a bare majority of the list, which is too few of an etcd that is one larger.

## A fence in place of a new identity

From five nodes up, a silent member may be a candidate that holds forgotten votes. A node that returned beside one used to join anew, as a learner with an empty folder,
which [cannot be done beside a frozen member](bugs/sound-node-waited-for-a-frozen-one.md). Now a node with a whole log appends one hard state to it: the barrier's term,
plus 1,024 times the barrier's index. It then votes only in elections that began after its barrier. Take the voter with the latest fence in any such election: the
majority that holds its barrier shares a member with the election's, and that one has not forgotten, or its own fence would be later. The price is one election.

| Also considered | Why not |
|---|---|
| The barrier's term, with the vote spent | The ninth row above: a candidate of a higher term. |
| A fixed jump | A node that forgets its jump makes the same one again, below a candidate who heard the first. |
| Proof that the disk is current, left at a clean stop | A crash leaves none. |
| Removing the frozen member | With the returning node's removal, two disks of five would be a quorum. |

A rescue must pass every fence that its log has missed, so it jumps 2⁵² terms and no longer 2²⁴.

## What only real etcd showed

- **Its database has no checksums.** With one byte of a value changed in `snap/db`, etcd starts and holds the wrong
  value. So a member serves only once [its copy is found sound](bugs/damaged-ledger-outvoted-the-sound-one.md).
- **An empty member asks every peer's version with no time limit**, and answers no peer until it is done. Three empty
  members started together never came up, and one beside a paused process was still silent after 60 s. Now they take
  turns, and a node looks for a frozen peer before it gives anything up.
- **A removed member exits with status 0.** An old disk with a former identity restarted for ever until any exit before
  serving counted against the folder. But a full disk must not count, or a sound ledger is thrown away, and [nor must much else](bugs/read-only-disk-counted-as-empty.md).
- **Asking stale members to restart went round in a circle** on 5 and 7 nodes, for 31 s and 32 s: each restarted node saw
  the others running and asked them. Letting such a node ask nobody ended the circle, and the model then broke it. Now all
  nodes judge alike: a member is stale if any member has stopped since it started, and nobody starts while one runs.
- etcd tells its last log position only once it has a quorum, so `wal.py` reads it from the files.

## What follows the rule

Files are read past the page cache, which after a failed `fsync` holds what the disk lacks. The member serves once its ledger is found sound.
Last, the node raises the storage *epoch*, which makes any commit that counted on its old disk write its blobs again, and it refills.

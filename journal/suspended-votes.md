# Suspending a silent node's vote

The rule is `storage/node/etcd/suspension.py`. [When a vote goes](when-to-suspend.md) has its own entry.

## The problem

With one node of three or four dead, a routine restart of another stopped the rounds until an operator typed `declare-lost`. A trial as a new user lost nine minutes that way.

We had [proved that three nodes must wait](necessary-waits.md#a-restart-beside-a-dead-node-of-three): the last write may be on the silent node and on a disk that has since been put back. The proof assumes that nobody recorded the death. If the two that still run take the third's vote in time, every later write is on both of them, and the harmful history cannot happen. [We had weighed that once](necessary-waits.md#a-restart-beside-a-dead-node-of-four), for four nodes, and turned it down because four then outlast only the one lost disk that is promised. We now accept that cost.

The fault model is the usual one. Delays are unbounded, and a silent node may return, so it is no loss. At most *f* disks, a minority of all ledger nodes, are empty or old at a time, each until its node is ready.

## Where to record it

A first design kept a shorter list of voters in the ledger. Each node noted the list's revision on its disk, and a start passed over the suspended only if all voters had the same note. It had six guards, and passed a model without terms or forgotten votes.

We kept its argument and dropped its list. etcd's own log already says who votes, and [a node already reads that](who-has-a-vote.md) before it starts.

| | A list in the ledger | etcd's own log |
|---|---|---|
| New records | A list, with rules for backup, restore and rescue | None. One number in `node.json`. |
| Blobs, and clients' confirmations | Must be taught to ignore the shorter list | Unchanged, since the list of nodes is unchanged |
| A returning node | Listed, noted by *f* + 1, and then promoted | Joins as any learner does. Its addition is an entry on *f* + 1 disks. |
| A disk from before the death, or an empty one | Waits for the dead node | Copies the best log, and starts |

The last row matters most. An old disk is usually last night's snapshot, and so from before the death.

## The rule

1. etcd's leader removes a member that has been silent for 20 s, if a majority of the voters left is more than *f*. So 3 may become 2, 4 become 3, 5 or 6 become 4, and 7 become 6.
2. Once every voter has applied the removal, each commits one more entry and notes that on its disk.
3. A start takes the voters from the best log. It passes over the other nodes if it hears from every voter, and some node has that note.
4. Only a log that knows of every removal may start that way. If those are too few, the others first copy the best log's files.
5. A log that passes the barrier without knowing of a removal jumps to a later term. If two removals have raced, and left fewer voters than step 1 allows, it waits.
6. A returning node keeps its log until it has passed the barrier, joins as a learner, and catches up before it votes.

## The model

`tests/storage/model_raft.py` has terms, elections vote by vote, votes and acknowledgements that their givers have forgotten, entries that are never committed, and members that count by the changes which they know to be committed. A removed member runs on, and is ignored only by those who know. `model_suspending.py` adds stops, power cuts that lose etcd's unsynced note of a commit, disks that go back to any part of their log, cut links, and the operator's commands. It calls the rule, and through it the product's `startup.decide`.

It fails on an overwritten commit, on two leaders in a term, on a rescue within the losses allowed, and on a wait that only an operator could end.

### Our wrong guesses

The first draft had steps 1, 3 and 4, and no note at all. We thought that the log made one needless.

| We believed | What showed otherwise |
|---|---|
| A voter that knows of the removal has every write from before it. | **The worst.** B has C's removal, and does not know that it is committed. It wins an election with C's vote, and commits on itself and C. Its disk is put back to the removal. A and B then both know of the removal, and neither has the write. Hence step 2. We first saw this by reasoning about a stall that the model had found, and had to give the model partly replicated logs. |
| A removed member's log is worthless. | C may be one of the two that committed its own removal, and all before it. If it drops its log and the leader's disk is emptied, those writes are gone. |
| Once everyone is heard, the removed member can be ignored. | C is elected before it knows that it is removed, and commits with B. B is put back. Only C has the write, so both voters must copy from C. |
| The best log knows most. | It can be the longest, and not know that its last change is committed, while a shorter one does. Each then counts other voters, and they wait for ever. Now the best log's node writes the news into its own log. |
| Only a voter needs to ask others to stop. | If every voter runs and they cannot elect, the suspended node is the only one that looks. |
| Step 1 needs no second guard. | etcd cannot make a removal depend on the number of voters, so two late requests can take five to three. An old disk and the two removed members are then a majority of the old five. We noticed it in the counterexample of a weakened rule. |

### Each guard is needed

`tests/storage/test_model_of_suspension.py` runs each row with and without its guard, in a few seconds each at most.

| Weakened rule | Nodes | What happens |
|---|---|---|
| Down to any majority | 5 | An old disk is elected by the two removed members. |
| No commit after the removal | 3 | The first wrong guess above |
| Not every voter is heard | 4 | An old disk has forgotten its vote for a new leader, and helps the former one, which it did not hear, to commit. |
| Any log may start | 3 | A disk from before the removal is elected by the removed member. |
| A voter may start empty | 3 | It elects the removed member. |
| The same names are enough | 3 | C was suspended twice. A disk from the first time does not know C's second identity, and elects it. |
| A removed member's log is ignored | 3 | The third wrong guess |
| No jump against a removed member | 4 | D holds one vote from before its removal. An old disk gives it the third, in a term that has a leader. |
| Ready before it has caught up | 3 | Both voters' disks are old at once. |
| Clients confirm by the voters | 3 | After two removals have raced, one disk holds a write alone. |
| A removed member drops its log | 3 | One lost disk needs a rescue. |
| The best log is not told | 3 | The nodes wait for each other. |
| A log that is unfit to start may run on | 3 | The same |

### What the model checked

`python -m tests.storage.model_suspending`. The exhaustive rows bound the elections, writes, changes of members, stops and lost disks, in that order, and allow one barrier. One stop may be a power cut. The random rows have no such bounds, and take 80 steps from each seed.

| Nodes | Case | Bounds, or seeds | States, or steps |
|---|---|---|---|
| 3 | From full health, through a suspension | 1, 1, 1, 1, 1 | 181,672 |
| 3 | Suspended, and two disks lost in turn | 2, 1, 0, 1, 2 | 10,186 |
| 3 | Suspended, and it returns | 1, 0, 2, 1, 1 | 49,219 |
| 3 | The same, with `declare-lost` | 1, 0, 2, 1, 1 | 71,596 |
| 3 | Cut links | 1, 0, 0, 1, 1 | 1,335 |
| 4 | Suspended | 1, 0, 0, 1, 1 | 2,947 |
| 3 | Any vote may go, with cut links | 1,000 seeds | 80,000 |
| 4 | The same | 300 seeds | 24,000 |
| 5, 6, 7 | Two, two and one of the votes may go | 300, 200 and 100 seeds | 48,000 |
| 4, 5 | Suspended, where an emptied voter must join anew | 200 seeds each | 32,000 |
| 3 | The operator adds a node | 300 seeds | 24,000 |
| 3, 5 | The same, beside a suspended vote | 150 and 30 seeds | 14,400 |
| 4 | The operator retires one | 300 seeds | 24,000 |
| 3 | `declare-lost`, for safety only | 1,000 seeds | 80,000 |
| 5, 6 | Half of the voters are declared lost, for safety only | 400 and 200 seeds | 48,000 |
| 3, 5 | Removals race, for safety only | 500 and 300 seeds | 64,000 |

Every row passed. The first three random rows ran on a slightly earlier draft. **No exhaustive run finished for five nodes or more:** six, with one election, stop and lost disk, was stopped after four minutes.

The model leaves out time, rescues, damaged databases, and a look at the others that takes more than one step. An old disk is a part of the node's present log, so it never brings back entries that were overwritten. Three gaps rest on argument alone:

- A leader applies a removal at once in the model. etcd's may lag, which is why step 2 first has every voter prove that it has applied it.
- etcd may take calls for a moment before it has applied its own log, and so hear a member that it is about to ignore. It would vote for that member only from a disk copied at the very moment of the removal.
- A power cut within moments of a promotion can leave every log unaware that the promotion is committed. If a disk is also emptied, the model waited. It now assumes that the new voter's first write has synced the news. The rule before suspension has the same wait.

## On real nodes

`experiments/dead_site_then_restart.py` ran on the first build, with default settings and one aggregator, on three crowded cores over loopback, once for each size. A third of the nodes had been dead for a minute. The table has the seconds from starting the stopped nodes until a round of two real uploads had closed. The old disk was from before the death. The load was only those uploads.

| Nodes, dead | One restarts | All lose power | The same, with an old disk | The dead return, until all are ready |
|---|---|---|---|---|
| 3, 1 | 4.3 | 6.1 | 10.8 | 6.3 |
| 4, 1 | 4.4 | 8.3 | 12.1 | 3.4 |
| 6, 2 | 5.7 | 11.8 | 14.9 | 8.1 |

Real nodes showed three faults that the model could not, since it has no such steps:

- The third node asked the survivor to stop again, because the survivor's log did not yet show that it was alone. A report now says so.
- Nobody would join a member that ran alone, since a node tried the barrier only beside a majority.
- An emptied voter that must join anew waited for the suspended node, under a guard that let etcd lack only one voter. The model had that guard too, but checks only that a majority serves, and not that every node gets back in.

## What a second reading found

The first build waited as a patch, with two failures that nobody had traced.

**A stall in `chaos`, seed 52012.** Under `minority_keeps_restarting` on seven nodes, 12 rounds took over 45 s, on three cores that tests also used. Suspension was not the cause. The commit before it, which suspends nothing, stalls in the same words on that seed and such cores. With four cores to itself the first build passed, in 36 s of the 45, and those cores were 2% idle: three nodes start Python every two seconds. A vote could not go until 30 s into the fault in any case. So the fault measures the machine once that is starved, and we changed neither it nor its limit.

**An unsteady assertion.** A test retired a running node, and expected one removal in the log. Between leaving etcd and leaving the list, such a node may begin to join anew, which removes the test's idle learner too. The product allows that, since the learner must claim its place. The test now stops the node first, and still expects exactly one.

Reading the rule against the rest of the product then found seven more things, all outside the model:

| Found | Now |
|---|---|
| [A suspended node's log hid a loss](bugs/a-suspended-log-hid-a-loss.md) beyond the promise, among four or six. | It is marked as a rescue. |
| Among six, with one site suspended and a second dead, the first site's return left half of the voters. `declare-lost` then asked for the dead hosts to be started empty, which a burnt site cannot do. | The best log goes on alone at every size, as it did among three. |
| While the ledger moves, a minority of each kind of node may be lost, which is two of four voters. Three voters would not outlast that. | No vote is suspended in a move. |
| Two disks from a time of suspension make a whole ledger. Once the cluster has grown to five, both may be put back. | A node passes over nobody while its settings list a silent node that its disk never knew. `nodes add` returns from four to five only once all five know. With old settings too, and no later node in reach, it is [the old limit](telling-an-old-disk.md). |
| `nodes add` and `nodes replace` waited for a suspended node, where 0.6.0 went on beside a dead one. We saw it by running the storage tests with votes suspended after 2 s. | They go on unless one more disk may then be lost, as from four nodes to five. |
| The first build changed how a log's voters are sent, so a waiting node of 0.6.0 and one of ours took each other for silent. | They can read each other, and no vote goes while a node of 0.6.0 answers. |
| The watch cost every node two calls to etcd every 4 s, and the leader a call to each node. A new leader began each silence anew. | Each node calls the next by name every 10 s, and tells the others of a silence. All of them time it. |

One cost stays. A returning node drops its database, so it can no longer decide between two voters that differ on a record with no checksum, which only old releases wrote. `status` then asks the operator which disk to distrust.

## Under load

`experiments/dead_site_under_load.py` gives every server its default settings, TLS and a network namespace. The load is that of `chaos`: 100 check-ins a second for a tiny model, in rounds of about a second, with its checker at the end. A third of the nodes and one aggregator are killed, or have every packet dropped. After a minute the rest meet the four second faults in turn, and each seed begins with another. The old disk is from before the first fault.

The table has the seconds from starting the stopped servers until the first receipt **of an update made after that,** for seeds 63004, 63009 and 63014. Three runs shared four cores of an Intel Xeon, which the whole test suite also used. Those cores were mostly 0% idle.

| Nodes | The site is | One restarts | All lose power | With an old disk | With an empty disk | The site votes again |
|---|---|---|---|---|---|---|
| 3 | Killed | 3.7, 4.4, 6.2 | 4.9, 6.8, 9.1 | 6.4, 7.4, 13.4 | 5.5, 5.8, 6.9 | 4.2, 4.8, 8.5 |
| 3 | Cut off | 5.1, 7.9, 10.4 | 11.4, 12.6, 21.2 | 12.6, 12.6, 12.9 | 10.2, 23.3, 23.7 | 8.2, 13.0, 16.3 |
| 6 | Killed | 2.2, 3.7, 4.3 | 6.5, 9.5, 20.5 | 8.0, 11.2, 14.1 | 9.4, 9.7, 25.1 | 6.9, 7.3, 13.0 |
| 6 | Cut off | 3.9, 4.3, 7.8 | 14.0, 24.5, 30.6 | 13.5, 21.9, 30.2 | 12.3, 15.2, 16.1 | 6.2, 10.1, 24.5 |

All 18,374 receipts were honoured, and nobody gave a command. **Two of the 48 times missed 30 s,** by under a second. In the slow cases that we traced, the ledger was back after 10 to 15 s. The rest was a close that the power cut had interrupted: the aggregators fenced each earlier life of theirs, replayed it, and waited about 8 s more before the seal. With rounds of a second nearly every power cut meets a close. We did not shorten that.

Earlier runs of this script found four faults. Each figure below is from a single run.

| What it showed | Cause | Change |
|---|---|---|
| Beside two hosts that drop packets, the ledger took 15 s to start, and receipts up to 32.6 s. | A start takes about six looks, and each waited 2 s for those hosts. | A host that has timed out is asked in the background. The ledger then took 8 s. |
| One restart cost 23 s, though the node was back in 4. | A write that the restarting node had refused never tried it again, and waited out the silent hosts. | It tries again each second. On a virtual clock the write now ends within 3 s of the node's return. |
| With rounds of 100 s, three nodes and an old disk, the round never closed. | Blobs from before the death had one piece on each node, and two were out of reach. Nothing was lost, but only the dead node could end the wait. | The two voters copy the open round's blobs whole when the vote goes. Receipts then came after 9.7 s, and the round closed. Larger clusters have pieces to spare. |
| One run in the first six waited for the dead node. | [A voter was ready before it had the note.](bugs/a-caught-up-voter-lacked-the-note.md) | It takes over the other's note first. |

`experiments/upgrade_beside_a_dead_node.py` upgrades three nodes from 0.6.0 while one is dead. The upgrade's own full stop needs `declare-lost`, since 0.6.0 has suspended nothing, and `status` says so. The vote then goes, the two restart unaided, and the third returns on either release.

## The price, and whether the survivor can go on

Say C is only cut off, and loses its vote. Then A dies, and C comes back. Without suspension B and C go on. With it they wait for A, though B has every write. We looked for a safe rule by which B goes on with C.

**There is none, beside a start after a power cut.** These histories look the same to A and B:

1. C died and was suspended. Then A and B lost power.
2. C was suspended, and A lost power. C came back, and B went on with it and took a write. Then C went silent, and B's disk was put back to before all that.

The first must start, and then the second loses a write to one old disk. The model finds those steps.

Our next guess was to give up the power cut, and pass over C only beside a voter that has run on. That fails too, in 2,975 states: A was only cut off, so it has run on, and knows nothing. What is left is a *token* in the memory of one of the two. Only its holder may let the other restart, or go on with C. That survives the case above, in 4,650 states. A random order still broke it: the holder's disk is emptied while it is the only voter, and the learner keeps a history that later outranks the real one. It would need a rescue's marks as well.

`experiments/waits_by_design.py 1000` plays the same thousand years of random faults at three sites under each rule. It simulates the rules and runs no node, and **the rates are our guesses.** The usual mix gives each site, a year, 12 restarts of a minute, 2 deaths of 4 hours and 4 cuts of 20 minutes, with a power cut everywhere every other year. Those times are medians of a wide spread. The table has the minutes a year without receipts while most sites are in reach.

| Faults | Operator comes | No suspension | Suspension | With a token | Both gains, unsafe |
|---|---|---|---|---|---|
| Usual | never | 56.3 | 3.1 | 2.6 | 0.0 |
| | in an hour | 6.7 | 0.9 | 0.7 | 0.0 |
| One death of 3 days | never | 5,068 | 228 | 450 | 13.6 |
| | in an hour | 57.7 | 2.5 | 4.0 | 0.1 |
| 12 power cuts | never | 76.7 | 5.1 | 23.8 | 2.0 |
| | in an hour | 9.2 | 1.1 | 3.2 | 0.2 |
| 50 cuts of an hour | never | 162 | **193** | 103 | 1.4 |
| | in an hour | 42.5 | **66.9** | 34.3 | 0.4 |
| The same, and no restarts | never | 22.3 | **174** | 90.6 | 0.1 |
| | in an hour | 6.6 | **62.5** | 31.5 | 0.1 |

Plain suspension waits 8 to 23 times less in the first three mixes. **It is worse than no suspension where sites are cut off every week,** by up to nine times if nothing ever restarts. [Choosing the moment](when-to-suspend.md) ends that. The token wins only where cuts are most of the faults, fails the power cut, and did not pass the model. So we chose the plain rule.

On an operator's word the survivor does go on, and loses nothing: after `declare-lost A`, B makes itself the only voter, with no rescue, and C joins it. Clients believe no member alone, so nothing is acknowledged meanwhile. A then counts as the one lost disk until it has caught up or is retired, which is what rules out the second history. In that mode the model's random orders are checked for safety only, since one that piled more faults on it had stalled. Among five or more the voters grow back from one in several steps, and a further stop during those seconds can need a rescue. The model found that in one order of the first 150. The rescue is marked, and begins from the best log.

[A fourth voter](a-fourth-voter.md) and [one cut link](one-cut-link.md) have their own entries.

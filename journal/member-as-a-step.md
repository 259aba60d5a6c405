# A member's decisions as one pure step

## The problem

[The start-up rule](start-up-rule.md) was pure and model-checked, and had not failed. But a model testing the storage nodes found four bugs in the code around it:
[a renamed node](bugs/renamed-node-was-not-heard.md), [a damaged tree](bugs/damaged-tree-said-ready.md), [an old disk](bugs/old-disk-started-alone.md) and
[a frozen member](bugs/sound-node-waited-for-a-frozen-one.md). That code, two classes with decisions between their `await`s, chose whom to ask, whom to believe, which way in to take
and when to serve. The model had its own short account of all that, so it checked what we meant and not what we ran. Five more decisions matched a node's English.

## The options

The four fixes landed first, in the old classes. Only the first form below was built.

| Form | For | Against |
|---|---|---|
| **`step(state, me, answers)` returns the next call, or the next state.** It begins again with each answer. | A plain function of plain data. Decisions read from top to bottom, and make their calls in the old order. | A step of *n* calls is run *n* times. Ours make under 30. |
| One state for each call | The textbook form | About 40 states, each carrying what the earlier ones learned. |
| One batch of looks for each state | Few states | Some looks cost 3 s beside a frozen node and are seldom needed, and the order of looks and announcements is the rule itself. |
| Generators | No replay | `yield from` on most lines, and a suspended generator is no value that a test can build. |

There are ten states, in `states.py`. Every answer comes with a fresh view of the node, so a decision sees what other loops have changed, as before. `member.py` makes the calls and
`hands.py` has those that need more than a line. Making room, removing retired members and looking at ports start or stop nothing, so they became a loop of their own.
What keeps a node from being ready is an `Obstacle`: words for people, and a `Cause` for code. Only etcd's own errors are still read as text.

**The aim of fewer lines was missed.** The two files had 957 lines, and 1,047 with the fixes. The nine have about 1,570: 940 of decisions, 280 of states and of the means to ask, and 350 of I/O.
The rescue is still in the decisions, and unchanged.

## The model

`model_world.py` answers the step's calls from a state of the model, and the model applies what it did to Raft. Outcomes are cached by what a node can see.
The old decisions are in `model_plants.py`, as patches to today's step.

| Planted | Nodes | Shortest failure |
|---|---|---|
| Only listed names are heard | 2, 3 | The renamed node restarts, of three beside another's restart, and all wait. |
| The walk is forgotten | 3 | A bit flips in a full stop, and the node says ready. |
| Any leader will do | 3 | A node starts while the leader's database is damaged. |
| The disk's list wins | 1 of 3 | It comes up first, and says ready. |
| Any guide will do | 1 of 3 | A sound log is given up. |
| No fence | 5 | One freezes, and another restarts and waits. |
| A fence that writes nothing | 5 | Two leaders in one term. |
| A fence in the barrier's own term, with the vote spent | 5 | A candidate of the next term overwrites a commit. |

Today's step passes each of these. These larger bounds hold too, with logs of up to three entries:

| Nodes | Case | Terms | Restarts | States |
|---|---|---|---|---|
| 2, 3 | One is renamed | 1 | 2 | 1,764, 32,931 |
| 3 | One database is damaged | 2 | 2 | 114,345 |
| 3 | One disk is from a cluster of one, with new or old settings | 1 | 2 | 413, 542 |
| 5 | Two disks are from a cluster of two | 1 | 0 | 178 |
| 5 | One freezes | 1 | 2 | 171,016 |
| 3 | Disks forget | 2 | 4 | 117,888 |
| 3 | A new cluster | 2 | 3 | 244,940 |
| 4 | Disks forget | 2 | 3 | 301,500 |
| 5 | Disks forget | 1 | 3 | 195,282 |
| 5 | It begins with a candidate of a higher term | 1 | 3 | 190,430 |
| 6 | After a full stop | 1 | 2 | 83,112 |
| 4 | One is being added, or retired | 2 | 3 | 231,497, 88,736 |

Five nodes with two terms had not ended after 30 minutes on a shared core. So the fence is checked against candidates that stood before it. For elections that begin after one fence and outlast another, it rests on [its argument](start-up-rule.md#a-fence-in-place-of-a-new-identity).

**It found one bug at once.** Our fix for renames covered the order in the report. With the names exchanged the ledger still stopped, and that had passed every test on real nodes.

**It showed one stall,** [since ended](telling-an-old-disk.md). Two nodes of five have disks and settings from when they were the whole cluster, and have run on alone, so their terms are the highest. One learns through a barrier
that its ledger is outgrown, and stops. The other then has no quorum to learn it with, and keeps its place among the best logs. Nothing is lost, and starting both empty ends it.
Ranking such logs last would end it too. But a node notes its list later than its log takes entries, so in a rarer case that would lose a commit, and we prefer the stall.

Two of the plants passed at first, because the model was too kind. Its nodes were never down, so somebody always told the old disk. And their settings already had the new name.

It leaves out rescues, the operator's word, promotion and time limits. It takes a step's calls as one moment, and a learner's catching up as instant. Tests on real nodes cover those.

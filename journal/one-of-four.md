# One of four starts beside two that ran on

**This rule was built and taken out again**, since [it lost a published version](bugs/one-of-four-published-a-version-twice.md). Its code is in `experiments/one_of_four.py`.
With one of three or four voters silent, a restart of another waits for it, for `declare-lost`, or for `start_without_silent_s`. [A third try](farewell.md) failed too.

## The problem

With one node silent, a restart of another [stopped a ledger of four](bugs/one-of-four-waited-for-a-frozen-node.md) until an operator spoke. Five or more still have a quorum for the barrier then.
Three must wait: the last commit may be on the silent node and on a disk that has since been put back, and nothing that answers can tell. And every cluster of three is one of four while a node is replaced.

## The argument

A commit is on three of four, and an election needs three. They share two members, so one may have forgotten. A member that has served since it started has forgotten nothing.
So beside two such members a third may start with any log, whatever the fourth is doing.

## The options

| Rule | Result |
|---|---|
| Wait for every node, as before | The model stalls after two steps. |
| Turn on `start_without_silent_s` | It has [a case that loses a commit](start-without-silent.md). |
| Pass over one silent node whenever the list is even | Dropped on paper. The list is not etcd's: a silent newcomer may have no vote, and then the voters are three. After a full stop no member runs to say. Six would also have to stop their stale candidates. |
| The same way in for three | The model loses a commit after 4,264 states. |
| **Four voters by etcd's own list, beside two that ran on** | Safe and live, with one freeze and one disk that forgets: 25,645 states with one restart, and 562,838 with two, in one term. With two terms, two entries and one restart, 1,345,542. |

## What "four" must mean

The two may lag, so their lists of members are not enough. The other two and one of them could have committed that one's removal, or a learner's promotion, and gone on with majorities that have neither.
But any change of four voters is in the log of one of any two. So each is asked whether its log has a change that it has not applied, and the starting node asks that of its own.
A log that missed a rescue or a change of the nodes waits, as an empty one does.

The node also [fences](start-up-rule.md#a-fence-in-place-of-a-new-identity) its term. A frozen candidate could otherwise keep its forgotten vote until a second disk is put back, and a frozen leader would crash a member that has less than it remembers.

The model has no pending changes and only one forgetting among four, so these two guards rest on the argument.

## The cost

One election for each such start, and a read of three logs. It is tried only after 3 s without a quorum.
It would lose a commit if two of four disks were put back, their nodes could not hear each other, and a third had lagged. That is more than the minority that is promised.

## A second try, in the model alone

[A model with changes of members](who-has-a-vote.md) finds this rule's failure by itself. The obvious repair is that the starting node's own log must have the very members of its two witnesses, with no change pending.
That fails too, after 289,639 states: `Model(4, rule="one of four, with their members")`, in `tests/storage/model_members.py`.
D joins anew and is promoted, a disk is copied, a write is committed, the copy is put back and starts, and a member is elected without the write. So it was not built, and the wait stays.

# Moving the ledger could lose it to two minorities

**Found by.** The manual admitted it. A model testing the known bugs showed it on real processes, and one testing the storage nodes found the even split.

**How it showed.** A move from three storage nodes to five machines was cut short when two had joined. Those two and one storage node were lost, and so was an update with a receipt. Apart from that, seven storage nodes moving to three machines stopped when the three that still voted lost their disks.

**Cause.** `roles.checked` counted only the storage nodes' minority, and let it be half of the voters.

**Fix.** `check_move` plays the move, and counts a minority of the storage nodes and one of the machines named. One kind alone must leave a majority, and both together half, which holds every write. A move that fails this is refused, and the message names a safe way. A move that an older release began may be finished.

No order of single steps does better. The machines that survive exceed those lost by two at most. With seven storage nodes or more, some step has three storage voters, which may all be lost. So such a cluster must first shrink to six.

A second look found no way round that. Call the voters that survive, less those lost, the *slack*. Rounds need 1, and writes 0. An odd number of storage nodes starts at 1, and the first machine to vote may be among the lost, so the first step has 0. From five nodes up, the step with two storage voters has 0 at best.
Only 2 or 4 storage nodes and four machines never fall below 1, so every cluster has a way with no stop: go to four nodes first. The command does not insist on it, since five nodes would then outlast one loss in place of two for the whole move.
Learners change nothing, since they too are promoted one at a time. Several members on each host would add slack, but the first extra vote costs the same step. What is left is to copy the stopped ledger to a new etcd cluster, which is a second rescue, and was not built.

A third try wrote a joint change straight into etcd's log, since its Raft library has those (`experiments/joint_change.py`). etcd 3.5.30 runs on with an ordinary entry written that way, and panics on this one: "unknown entry type".
Nor can the half that is left go on by itself. If the other half is silent, it may only be cut off, and would decide the same. If it is back and empty, its disks may only be unmounted, while one that answers was put back from a copy: one loss, and the same bytes.
So that wait is necessary. `status` used to offer `declare-lost` alone there, which the command refuses while half of the nodes are silent. It now says to start them empty first (`tests/storage/test_outage.py`).

**Test.** `tests/storage/test_changes.py` tries every largest minority at every step, for 1 to 15 storage nodes. `test_no_other_order_of_steps_makes_a_move_safer` searches every order of adding and removing one voter, backward steps included. The command refuses exactly the moves that have no safe order, and its own order has the fewest steps at which an allowed loss stops rounds. That is none for four nodes and four machines, one for three or six nodes, and two for five.

**Cost.** Most moves now take several commands, and a large cluster runs on six storage nodes meanwhile. At a few steps two minorities are half of the voters, and rounds wait for `declare-lost`.

**Tries and wrong guesses.** Moving to four machines and adding the fifth inside one command was built, and its tests passed once they counted only the machines that had joined. It was taken out: it passes the very state that lost the update, where two of the five named machines are all that have joined. The two commands pass it too, but the operator has then named four, of which two are no minority. Retiring and adding storage nodes inside the command would likewise shrink, unasked, the loss that the cluster outlasts. The rest were not built. Having clients confirm each write on a majority of one kind would keep the data, but nothing could then tell that rescue from one that loses some. etcd 3.4's API has no joint consensus, which is the real remedy.

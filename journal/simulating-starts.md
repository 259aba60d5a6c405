# Simulating the nodes' starts on their real code

## The problem

The rules for starting and for suspending a vote were checked for safety in exhaustive models, and no storm on real processes lost a write. But a model that tested 0.7.0 found about ten ordinary nights after which the rounds stopped until an operator came. Most lay where no model looked: in the suspender's timing, in the loops that move etcd's lead, in the commands, and in two rules that were each right alone.
On real processes one such history takes a minute or two, and some need a kill within milliseconds.

## The choice

`tests/starts/` runs `serving.serve` itself, once for each host, on the simulated clock of `tests/simulation/`. A history of several minutes takes about a second.

| The product's own code | Stand-ins |
|---|---|
| The member's steps, the suspender, the loops for links, the lead and upkeep, the lull, and the comparison of members | Sockets, with cuts by pair of hosts and port |
| The node's routes, `Peers`, and the ledger's client with its confirmations | etcd: Raft with pre-votes, leases, learners and changes of members, under etcd's own calls |
| `folder.py`, `roll.py`, the node's memory, and the care of the child process | The bytes of etcd's log. A commit is noted on the disk only with the next entry, as in etcd. |
| `nodes add`, `replace` and `declare-lost`, and the advice of `status` | The keeper, which has no blobs to copy |

`test_stand_in.py` runs one script against etcd 3.5.30 and against the stand-in. It covers learners, refusals, handing on the lead, the crash of a member that has less than its leader remembers, the calls that a member holds until its first leader, a forced new cluster, and the end of a removed member.

| Option | Verdict |
|---|---|
| Add time and the loops to the exhaustive models | They already take minutes with three nodes, and the loops would be written out a second time. |
| More storms on real processes | Eight found one of these stalls by chance. A failure does not repeat. |
| Real etcd under simulated nodes | Its clock cannot be simulated. |

## What it checks

- **Safety.** A client counts without rest, and each write rests on the one before. No read may go back, and no rescue may be needed. With the wait for a silent voter taken out, this check fails, as a test shows.
- **Progress.** Once the faults end, a write is confirmed within 60 s, and all nodes vote within 120 s. A minute after one node falls silent, any of the rest may lose power, some with old or empty disks, and must come back with no command. Beside one link that stays cut, any nodes may stop and must come back. Only if nodes stop sooner after a silence may the operator be needed. The storm then runs the command that `status` names, which must work.

A storm has three to seven voters. It kills, freezes a node, its etcd or both, darkens a host, cuts a link on one port or all, and puts back old or empty disks. It strikes after a random time, or just after a node's next step or the next change of members.

```sh
python -m tests.starts.storm 0 299   # the seeds that fail
python -m tests.starts.storm 20      # all that happens in one
```

## What it found

`histories.py` has ten stalls that had been shown on real processes, some in more than one form. On 0.7.0 all of them stall here too. Of the storms, 6 of seeds 0 to 39 stall on 0.7.0, and none loses a write. With the fixes, all of seeds 0 to 299 pass.

It also found two stalls that nobody knew. [A death behind a cut link](bugs/a-death-behind-a-cut-link-went-unseen.md) then showed on real processes too. The other is the last row below, and has not been tried on them. Reading one storm showed that [a first fix](bugs/a-frozen-etcd-kept-its-place.md) had made a new wait.

These are still open, as expected failures in `test_histories.py`:

| History | Why it is open |
|---|---|
| One node of three is frozen, and another's etcd is killed | The node has run on, but once etcd is dead the kernel no longer says how far it had written, so [a restart in place](restart-in-place.md) has no proof. Sharing etcd's open file by `pidfd_getfd` might give one. That was not tried. |
| Five nodes lose two, and the suspended one is replaced | The newcomer serves, and the command fails, since the other dead node has not heard of the change. That wait guards against old disks with a list of four, and no model has shown that it can go. |
| The leader commits a suspension and loses power before its next entry, and the other voter loses its disk | No disk notes the commit. The suspended member starts, is told that it was removed, and then counts as a second lost disk. The leader's etcd knows better than its log does. |

## What it lacks

- Blobs, load, TLS, damaged or full disks, snapshots of etcd's log, and TCP's slow return after a long cut.
- Rescues, ledger nodes, `move-ledger`, `start_without_silent_s`, and nodes of an earlier release.
- In the storms: changes of the nodes, and two nodes that stay silent. Only the written histories have those. Nothing has a lost disk beside a link that stays cut, or two such links.
- The stand-in's leader sends its whole log at once, so no member is ever long in catching up.
- It does not prove that a wait is necessary. It allows the operator whenever nodes stop within 40 s or so of another's falling silent.
- The hardest histories have not been repeated on real processes under load, nor with seven or nine nodes.

# The ledger on machines of its own

**Problem.** Every storage node ran an etcd member. At 50,000 phones a round, blobs filled the nodes' links, a probe between two nodes took
100 to 240 ms in place of 3, and ledger calls timed out until aggregators were fenced. With etcd moved to other machines and nothing else changed,
a ledger call's p50 and p99 fell from 0.58 and 2.5 s to 0.09 and 0.4. Fifteen members also make every write cost three times what five do, and
make the start-up rule wait for fifteen nodes.

## Options

| Option | Outcome |
|---|---|
| etcd on five of the storage nodes | Rejected. Seven of fifteen nodes may be lost, and three of them could be the ledger's majority. It also leaves those five behind full links. |
| An etcd that the operator runs | Rejected. [The start-up rule](start-up-rule.md) is what makes an old or empty ledger disk safe, and it needs our supervisor. |
| A second program, `layerfold ledger` | Rejected. It would repeat the storage node's folder, lock, TLS, `/readyz`, systemd unit and membership commands. |
| **One program, two lists** | Chosen. `live/storage` gains `ledger_nodes`. A node holds blobs, votes, or both, by the lists that name it. |

An empty `ledger_nodes` means that the storage nodes vote, which is byte for byte the record of earlier releases. So there is no migration, and small
clusters need no setting. The role is not a setting of the node, since a running node must change it when the ledger moves.

## What needed thought

- **A ledger node's start raises no epoch.** The epoch says that a disk may have lost blobs, and makes commits look at their pieces again.
- **New ledger disks must not found a cluster over old blobs.** Before, a used disk always took part in the start-up rule. Now the five ledger nodes can all be empty
  beside fifteen full disks. So founding asks every storage node, and stops at the first that has ever been in a cluster.
- **Newcomers can outnumber the cluster.** A new node takes the cluster of most of the addresses in its settings. Five new ledger nodes that join three storage
  nodes saw three of seven, and waited for ever. A test found this, and the first fix helped only the new nodes. The audit then followed the manual, and found the operator's own
  commands stuck in the same way. So a node that has never been in a cluster no longer counts against one that answers at two addresses.
- **A move passes through mixed lists.** Machines join one at a time, and then storage nodes leave one at a time. With five machines and six storage nodes voting, those six are a majority
  of the voters, and from 13 storage nodes up they are also a minority that may be lost. `roles.check_move` plays the whole move first, and refuses one with such a step.
  It now counts [minorities of both kinds](bugs/moving-the-ledger-lost-to-two-minorities.md).
- **A client that slept through a move** knows only voters that no longer vote. Such a node answers with the new list, and the client takes only the ledger's part of it.

## Hosts behind NAT

etcd checks a peer's certificate against the address that the call came from. Behind NAT or a floating address that fails, and it fails quietly: Raft needs only
the links to the leader, so all nodes said `ready` while the ledger could not have survived its leader. Certificates cannot list addresses that the operator does not know, and the cluster's
authority already vouches for the peer, so that check is off. A firewall can leave the same gap. So each member calls the others' peer ports once a minute, and says which it cannot reach.
etcd also obeyed `https_proxy` for its peers, so the child no longer gets those variables.

## etcd's own timers

`experiments/etcd_idle.py` ran seven five-member clusters with mutual TLS side by side, for 25 s idle and 25 s at four writes a second. One run, on a machine with a load of about 30:

| etcd 3.4.23, unless stated | Idle, core-s in ten minutes | ms a write |
|---|---|---|
| As shipped: heartbeat 200 ms, timer slack 2 ms | 35.2 | 6.2 |
| 3.4.16, built with Go 1.13 | 41.1 | 6.3 |
| Heartbeat 300 ms, election 1.5 s | 33.6 | 5.6 |
| Heartbeat 400 ms, election 2 s | 32.1 | 5.7 |
| Timer slack 10 ms | 31.1 | 5.5 |
| `GOGC=400`, database synced every 10 s | 37.3 | 5.8 |
| No asynchronous preemption | 36.2 | 5.4 |

We guessed that TLS handshakes between peers were the cost, and were wrong. A profile shows half of it in the kernel's scheduler: each member is switched in 200 times a second at about 50 µs a time, mostly
for timers that no flag reaches. Doubling the time to fail over would save 3 core-s of a round's 455, so nothing was changed. No newer etcd could be had to try.
The supervisor did stop asking for etcd's size every 2 s while the quota is far off. That gain was not measured alone.

## Which moves are refused

etcd changes by one member at a time, so both kinds vote on the way. A move is refused, with the safe way named, if at some step a minority of each kind could take a write with it.
At a few steps of an allowed move those minorities are exactly half of the voters. Rounds then wait, and nothing is lost.

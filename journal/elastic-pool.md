# A pool of aggregators that follows the load

## The problem

The supply of phones swings fourfold in a day, and the servers could not follow it. A model trying the product as an operator found three things in the way.
Each new aggregator needed `certs`, and so the authority that the manual says to keep offline. The chart fixed every server at one pod. And nothing said how many were needed.
[A clean stop already paged nobody.](aggregators-that-leave.md)

## Joining without the authority

Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| An intermediate authority on the aggregators, with name constraints | A signing key would be online. Its thief could go on making certificates, and every TLS stack here (OpenSSL twice, Go, and the phones') would have to enforce the constraints. |
| A token with which a newcomer asks for a certificate | The same signer, and a new service to defend. The token is as good as a key. |
| Spare certificates, signed ahead, one for each slot | A machine must learn its slot, and get only that slot's key. A scaler's machines are alike, so each would be given them all. |
| **One folder for any number of machines** | |

### Why this weakens nothing

A certificate does three things here.

1. **It lets its holder into the cluster.** Nodes, etcd, key holders and aggregators ask only whether the authority signed a caller's certificate, and never whose it is. There is no revocation list. So any one host's key already opens everything, until the authority is replaced, and a shared key opens no more.
2. **It keeps one server from passing for another.** This matters across roles: a storage node must not pass for an aggregator, which would hand it updates in the clear, and an aggregator must not pass for a key holder.
   A pool's cluster certificate has the pool's name and no wildcard. Its certificate for phones can only serve, and adds `*.POOL` and the public names. `certs` refuses any list in which those could match a listed server, and never hands a host's folder to a pool or the reverse.
   Aggregators already check the name in a member's record and not its address, and the seal key vouches for that record. So no check had to be loosened, and no line of the TLS code changed.
3. **It ends.** A pool's lasts two years like any other, and is renewed by the same command.

What is given up is that one of a pool can pass for another *of that pool*. That was never a barrier: every aggregator has the seal key, with which it reads every stored update and can vouch for any address under any name.

The key does lie in one more place, which is wherever the scaler keeps it. The seal key has to lie there under every option, and is worth more.
A pool that is forgotten keeps a valid certificate, as a forgotten host does. So nobody should later name a host under it.

The operator's commands call only the listed aggregators, so a cluster needs at least one. `status` waits for those alone.

## The figure to scale by

| Option | Verdict |
|---|---|
| The process's CPU | An aggregator decides on one thread, and [is full with three of eight cores in use](one-machine.md). A full link costs no CPU at all. |
| Phones a second over a constant | The constant was [wrong across sites](placement.md#where-it-stands), and changes with the model and the processor. |
| Receipts' waits | They rise when storage is slow, and more aggregators then store more. A scaler would feed the fault. |
| A count of wanted servers, from the leader | Every server would report it, so an adapter that sums by default would multiply it. It also needs a token. |
| **Each server's fullest part: its loop, its cores or its link** | A plain mean over pods, which any scaler can hold at a target, and which prometheus-adapter's default rules serve. |

A server that holds invitations back for its transfers reports 1, since admission would otherwise hide the overload from the scaler. A link's speed cannot be read on a virtual machine, so it is a setting.

**The target of 0.4 is inferred, and no scaler has run against real servers.** Flat out, an aggregator stopped gaining with its loop [57% busy](one-machine.md), and loops that were 60% busy [made the tail of the receipts](where-the-time-goes.md).
So 0.4 leaves room for a lost site, and not for a crest as well. We had first claimed both, and had set the alert at 0.7, where it might never have fired.

The figure has two weak points. A server that is starved of CPU by its neighbours or by a quota looks idle, so the chart sets no limit on CPU. And it falls more slowly than servers are added, since each polls and is passed through.
At 200 phones a second the first aggregator's figure was about 0.1 among twelve and 0.18 among three with one model. With 32 it was 0.25 and 0.35. The second of each pair was still rising when the round ended.

## Leaving

An aggregator that stops keeps its models for 30 s, since [it is usually restarting](placement.md#what-each-step-gained). For a pool that is wrong. When nine of twelve leave, most models lose their home and their standby together, and a slow upload can keep a server draining, and refusing, for 25 s.

So one of a pool says in its beat that it is departing, and serves on. The leader moves its models at once. It drains 2.5 s after it has read a table without its name, or after 8.5 s in all.

In virtual time, with 32 models and nine of twelve servers stopped at once (one run each, with no phones):

| | Models with neither home nor standby left | Until all have a serving home again, s |
|---|---|---|
| No hand-over, and the drain takes 1 s | 26 | 2.8 |
| No hand-over, and it takes 20 s | 26 | 23.5 |
| A hand-over, which took 5 s, and then the same drain | 0 | 0 |

Phones would have made other servers stand in after 5 s, so the second row is a wait of that length and then a crowd of members.

It also stores its sums last. Otherwise the few that stay would fetch and fold the logs of all that left: nine replays in one run, and none in the next with the same seed.

A lost one pages nobody, since its heir has another name, and the page would last a week. It is a warning for half an hour. So one loss opens no ticket, and a string of them does.

## Three to twelve to three

`python -m benchmarks.elastic --pace 200 --seconds 65 --up-at 0.05 --down-at 0.65`, on a quiet virtual EPYC of 32 cores: TLS, three storage nodes, small updates, and phones nine times as quick as real ones.
All nine start at once, and all get SIGTERM at once. One model had 12 cores, and beside it 32 models had 20. Runs with `--as-fixed`, which leave with no hand-over, took turns with the others.

| Seconds from the first try to the receipt, less the sending: p99 (longest), each run | One model | 32 models | 32 models, `--as-fixed` |
|---|---|---|---|
| Three | 2.6, 2.6, 2.6 (2.7) | 2.1, 1.8 (2.3) | 2.0, 2.0 (2.4) |
| Growing | 2.6, 2.6, 2.4 (3.1) | 2.2, 2.3 (2.6) | 2.2, 2.3 (2.6) |
| Twelve | 2.3, 2.3, 2.2 (2.9) | 2.2, 2.1 (2.4) | 2.2, 2.3 (5.5) |
| Shrinking, and 15 s more | 2.3, 2.2, 2.3 (2.6) | 3.1, 4.1 (6.4) | 2.8, 3.2 (5.5) |
| The slowest close, s | 1.0 | 5.4 | 6.2 |
| Counted, of 13,000 | 13,008, 12,950, 12,901 | 12,293, 12,097 | 11,774, 12,442 |
| The worst model's share of on-time phones counted | 1.0 | 0.96, 0.93 | 0.93, 0.89 |
| Seconds to join, and to leave | 2, 0.7 | 5.6, 5.1 | 5.7, 1.0 |

Every total was recomputed and matched, each of the nine counted updates, all exited with 0, and none was missed. One run in each of the last two columns was cut off by our own time limit after its load had ended, so it was not verified and is left out.

**The hand-over gained nothing in these waits.** Such quick phones let a drain end in a second, which is the first row of the table above. The waits that remain fall where three servers take all the models back and then close them.

These runs came before the fix of [the invitations' pace](bugs/a-moved-model-invited-a-fraction-of-its-phones.md), which they found. They were not repeated at this rate.

On two overloaded cores and at 4 to 20 phones a second, single runs also verified with masks, with `--no-urls`, and with the nine leaving as the rounds closed. A chaos run with every aggregator in a pool (seed 70931, seven models) had 5,076 receipts and no violation.
`tests/trust/test_pools.py` keeps the short form, from `certs` and with the authority deleted. It is no fault of the chaos tool, since one more in the deck would change what every recorded seed plays.

## What the tests found

- **The table went back to servers that had left.** A new leader had seen them go, but not their last beats, so it took them for restarting and evened the load out onto them. Our first design remembered who had departed, which only the old leader knew. Now a server that is away counts only while the table still names it.
- **A pool beside hosts that have a `url` counted nothing.** An invitation skipped the servers without an address, and so named a fixed home first for every phone. It now names none unless the first in line has one.

## The chart

A pool is a Deployment and a HorizontalPodAutoscaler. KEDA could go down to no pods, but its objects could only have been rendered here, and the built-in controller could be run.
`tests/deploy/test_pool.py` runs it against a stub of the adapter, with its periods cut to a second: one pod, then ten, then one. No real adapter has run.
To stop a pool the chart leaves it out, since `replicas` belongs to the autoscaler.

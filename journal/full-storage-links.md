# The ledger on full storage links

Reno, lanes, `vmsplice` and the TLS loop have since been [replaced](between-sites.md).

**Problem.** One run of `benchmarks/scaling.py 32 --set give_up_s=60` had not finished after 330 s, twice the usual time. It kept
no logs, and the machine's load average was 60 to 130.

## Finding it

Eight repeats all finished, in 132 to 172 s, one of them on two cores. But in at least two of them the ledger stopped answering for over
ten seconds, about 100 s in. Halving the storage links (`--storage-mbit 50`) made that a collapse, in both of two tries. In the
first, `status` got no answer for 195 s, all 32 aggregators retired, and the round was unfinished at 480 s. In the second, a storage
node's open connections went from 200 to 4,200. etcd said `no leader` and `too many requests`.

The first run is gone, so that this was its cause is an inference. Four things fed each other:

1. **Commits starved the ledger.** 32 aggregators kept 480 connections open to five nodes. The hosts' BBR does not slow down for
   loss, and on separate machines about a tenth of the packets in flight were being sent again. etcd's few small packets were lost
   as often, and waited out their timers. Followers fell behind, and leaders were voted out.
2. **A slow ledger got eight times the work.** A request with no answer after 0.6 s went to the next node too, until 5 s had passed.
   Each copy of a write joins the log, even if it then fails its guards.
3. **Each waiting phone added a read.** Thousands asked after their receipts about once a second, and each look-up read a claim.
4. **Aggregators took turns for seats.** A maker's seats were one key, changed in three round trips, and one lock covered all
   makers. With 32 contenders and a round trip of a second, that is over a minute, during which bodies hold memory.

Wrong guesses: the storage nodes' outgoing traffic (under a fifth of the link until the collapse), a shortage of processor time,
and a long queue on the links. The queue was only 50 to 100 ms. The loss showed in `ss -ti`, which we should have run first.

## Options

On [separate machines](separate-machines.md) with every link at 1 Gbit/s: 32 aggregators, 6,400 full-size updates (191 GB), one
run each, all verified. Every row has look-ups sharing the aggregator's regular read, which mends 3. A *complaint* is a storage node logging
that its etcd member has no leader or does not answer.

| | Round, s | Steady, MB/s | Receipt p50, p99, s | Sent, GB | Rejoins | Complaints |
|---|---|---|---|---|---|---|
| As it was | 231 | 1,350 | 58, 153 | 251 | 0 | 56 |
| Patience + one lane | 220 | 1,855 | 52, 146 | 251 | 3 | 35 |
| Patience + own seats | 195 | 1,571 | 36, 99 | 229 | 13 | 59 |
| Patience + own seats + one lane + long rests | 177 | 2,036 | 29, 78 | 206 | 3 | 24 |
| Patience + own seats + Reno | 124 | 3,380 | 37, 83 | 210 | 5 | 5 |
| **Patience + own seats + Reno + one lane** | 105 | 3,519 | 35, 64 | 198 | 0 | 0 |
| The same + short rests | 100 | 3,586 | 33, 57 | 197 | 0 | 0 |

- **Patience.** The ledger's client waits three times its recent median before it sends a copy, from 0.6 to 2.5 s. After a quick
  spell it leaves a dead node as soon as before. In the namespaces at 50 Mbit/s it cut rejoins from 11 to 1, and the round from 321 to 289 s.
- **Own seats.** Each aggregator writes its request to a key of its own and then reads everyone's. It has the seats if they all
  fit. The last to write sees all the others, so the cap stays exact. Two who want the last seat may both be told to try again.
- **Reno.** Blob connections use it whatever the host's default. CUBIC would do, but an ordinary user may not choose it where
  it is not the default. Reno is slow to recover on a long, fast path, which we did not measure.
- **One lane.** When batches take over a second, an aggregator sends each node one at a time, not three.
- **Rests** (`experiments/commit_rest.patch`). After a commit that others held up, an aggregator waits before the next, so that fewer
  run at once. This was our first idea, and it lost. Resting three times the delay left 46 phones waiting through the last 30 s of the
  round. Seven times took the namespace run from 286 to 446 s. Once gained 5% in one run, too little for another control loop.

With the links full, a phone still waits one to three times as long as it takes every aggregator to commit once (28 s here).
Only [fewer bytes](commit-layouts.md) or faster storage links can shorten that.

## What remains

With all four changes, one run of the command that had timed out took 101 s, with no warning.
At `--storage-mbit 50`, two runs took 220 and 194 s and verified, with 3 rejoins and 1. **The ledger can still be starved there.** In the
second run it was mostly out of reach for about 50 s, and then recovered by itself. In the first, no receipt came for over 20 s. That setting stands for
32 aggregators on storage links of 500 Mbit/s, with the ledger's own traffic weighing ten times too much. Giving etcd's ports priority on the
link should end it, and was not tried.

With [pieces](coded-storage.md), the pacer and confirmed reads, it was run again on four busy cores, once each. Every run verified, had receipts in each 10 s after the first, and had no rejoin and no aggregator's warning.

| `scaling.py 32 --set give_up_s=60` | Round, s | Each node's longest spell with no answer from its own member, s |
|---|---|---|
| `--storage-mbit 50` | 247 | Not recorded |
| `--storage-mbit 25 --phones-each 50` | 199 | 3, 9, 13, 121 and over 125 |
| The same, with the pacer's floor at 25 kB/s | 217 | 5, 15, 39, 43 and 86 |

So the ledger as a whole went on answering, but **single members are still starved**, and their nodes are not ready meanwhile. We guessed that the floor was the cause, since 32 connections at 250 kB/s are more than such a link carries.
A tenth of it did not end the spells, and was not kept.

## Windows from the receiver

One more run at 25 Mbit/s had spells of 9 to 23 s, but left no processor idle. `python -m benchmarks.links crowd --seconds 50` is lighter: 32 writers, each with three blobs under way and two ledger writes a second.
There a fifth or more of a link's packets are dropped, and **the pacer does nothing**. Its floor is eight times a connection's share, and it waits for a megabyte, which takes half a minute. So the lower floor alone could not have helped.

Each figure is one run of 50 or 60 s, on three cores that other work shared (0 to 17% idle), with a warm-up of 15 s and without the last reads. Two more runs did not end within 250 s: one of the third row, and one in which the node read at three quarters of its link's rate.

| | Stored, MB/s | Ledger p99, s | Longest spell of a member, s |
|---|---|---|---|
| As it is | 0.7, 0.8 | 101, 50 | 57, 62 |
| The pacer acts at once, down to 8 kB/s | 1.4 | 4.4 | 0 |
| The node shares out TCP windows once its member has gone unanswered | 0.9, 0.9, 1.7 | 85, 65, 99 | 69, 57, 75 |
| The same whenever eight writers get under 250 kB/s each | 4.4, 5.8, 4.7, 5.1 | 27, 7.3, 16, 21 | 26, 36, 29, 17 |
| That, and their receive buffers too (`experiments/shared_windows.patch`) | 5.6, 5.9 | 5.4, 4.5 | 12, and one that had not ended |
| Every window and buffer fixed at 4 kB, as a bound | 5.6 | 2.4 | 0 |

The eager pacer saves the ledger, and stores a quarter of what the link can. It stored 2.8 bytes for a byte, so nodes were passed over. Waiting for the first silence is too late, since retries then keep the link full.
A connection that is opened on a full link takes the queue for its least round trip, so from the third run of that row the least is kept for each host.

**None was kept.** The last but one is the way to go on, but it misses the limit of 2 s, and has an untried cost: `SO_RCVBUF` ends the kernel's tuning of that connection for good, unless `SO_BUF_LOCK` undoes it.
It must also leave loopback and jumbo frames alone, and not mistake many small writes between sites for a full link.

## Turns

Both tries above slowed a hundred connections. But TCP keeps four packets in flight on each whatever is lost, and 96 connections then have three times what this link's queue holds. **There must be fewer connections, and not slower ones.**

A writer whose last write was under 500 kB/s on a full link sends only its head, and the node says when to go on (`node/turns.py`). The node lets in two at a time, in order, and more while those who queued say that the link was clear.
Each then has enough of the link for the pacer to work. One that stalls stops counting after a second. On a sound link only a writer's first writes ask, which costs them a round trip.

`benchmarks.links`, on three cores, some runs beside other work:

| `crowd` | Stored, MB/s | Ledger p50, s | Ledger p99, s | Complaints |
|---|---|---|---|---|
| Before, from the table above. One more run did not end in 200 s. | 0.7, 0.8 | | 101, 50 | |
| At least four at once, and a first write counts as word of a clear link | 6.4, 3.6 | 1.3, 0.5 | 3.6, 22 | 1, 7 |
| The same with two | 5.5 | 0.2 | 13 | 2 |
| Four, and only a short queue counts as clear | 7.2 | 0.7 | 2.1 | 0 |
| **The same with two** | 8.3, 7.7, 7.4 | 0.4, 0.4, 0.5 | **1.4, 1.4, 1.7** | 0, 1, 1 |

The links can carry about 9 MB/s. Our mistake in the second row was that a hundred first writes, which knew nothing, raised the number to 27 at once.

| One run each: MB/s, commit p99 s, ledger p99 s | Before | With turns |
|---|---|---|
| `full` | 25.8, 16.2, 1.8 | 31.7, 10.3, 0.8 |
| `thin` | 5.0, 3.1, 0.7 | 4.8, 3.7, 0.5 |
| `lossy` | 15.2, 1.7, 1.6 | 14.8, 2.8, 2.0 |

The slowest commits of the last two were slower, and we did not find out whether by chance. The new side also calls etcd by gRPC, which has fewer bytes.

**Reads take no turns.** Every run ends with all writers reading at once, for up to 7 s. That may be where the last complaints come from. A reader asks another node when one is late, so a queue there needs its own study.

## Giving up too soon

An aggregator retires when a commit has been failing for `give_up_s`. One early failure started that clock. A later try could then
spend longer than the limit storing the sums, and be retired by a single lost write. Storing the sums now restarts the clock.

## Tests

`tests/storage/test_ledger.py` (copies), `tests/storage/test_blobs.py` (lanes), `tests/simulation/test_seats.py` (turns) and
`tests/simulation/test_slow_storage.py` (giving up) each force one part. No test in the suite shows the effect of Reno, or the
whole collapse. For that, run `benchmarks/scaling.py 32 --storage-mbit 50 --set give_up_s=60` and compare with the figures above.

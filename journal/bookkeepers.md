# A ledger load that grows with the aggregators, and not with their square

## The problem

Every aggregator read every heartbeat twice a second, and every commit's list of receipts. On separate machines, going from 32 to 64 aggregators took the ledger's calls from 129 to 347
a second. At 200,000 phones each aggregator would read 113 MB of receipts a round, and publishing would delete 200,000 claims at once, which holds etcd for 1.6 to 1.9 s.
With two aggregators the trouble is another: five calls each between commits, and each call wakes five etcd members.

## What a call costs

`experiments/ledger_calls.py`, five members with TLS, 60 calls of each kind in turns on a busy machine. The noise is about 2 ms.

| Call | etcd, ms | Caller, ms |
|---|---|---|
| Read one key | 2.9 | 2.2 |
| The same through the log | 8.4 | 2.1 |
| Put one key | 10.5 | 2.2 |
| Put one and read fifteen | 8.1 | 2.1 |
| Eight claims | 6.1 | 1.9 |
| Put 6 kB | 6.8 | 1.7 |

At this size, what a call carries makes no difference that we could measure. So a small cluster needs fewer calls, and only a large one needs smaller replies.

## The design

1. **Three bookkeepers** read everything, and the others read the leader's digest. With one, a new leader would first have to read the round's commits, which takes 1.6 s at
   50,000 phones and 5 to 7 s at 200,000. With three, a usual cluster has no digest and no lag. That would leave the digest little tested, so storms draw one, two or three, and chaos one or two.
2. **A claim is also the index.** It names its holder and the first commit that may list the phone. A look-up reads the claim, and then two commits with the holder's member key and sequence, at one point.
   An older release's claim has no such number, and the search starts at the first commit. So an open round migrates with one flag.
3. **The leader writes a sealed round's counts and rules once.** They are pure functions of the receipts, and reducers need nothing else of them.
4. **Seats use a table from the leader.** An old table only keeps a fenced server's empty seats a little longer, so the cap stays exact.
5. **Claims and commits carry the beat and the poll,** and polls are up to 1.5 s apart in the middle of a long round. A round of seconds, and the end of any round, keep 0.5 s.
6. **Claims are kept by round,** and deleted a thousand at a time afterwards. Publishing still deletes the commits: 0.09 s for 20,000.

Receipts are still *written* to the ledger once, 0.25 MB/s at 200,000 phones. What left is their being read by everyone.

## Results

`python benchmarks/ledger_load.py`: real aggregators without HTTP in up to four processes, five storage nodes with TLS, and tiny layers. Each cell is **0.2.0 / now**, from one run of 40 s,
or 90 s side by side for two aggregators. The machine's 32 cores had a load of 34 to 100. etcd's cores are all five members', of which 0.05 to 0.08 is idling.

| Aggregators, phones | Calls a second | Read, MB/s | etcd, cores | Busiest member | Receipt p99, s |
|---|---|---|---|---|---|
| 2, 5,000 | 6.6 / 3.1 | 0.02 / 0.02 | 0.088 / 0.069 | 0.02 / 0.02 | 1.6 / 1.7 |
| 16, 50,000 | 51 / 29 | 1.3 / 0.41 | 0.50 / 0.33 | 0.12 / 0.09 | 1.8 / 1.6 |
| 32, 50,000 | 105 / 48 | 3.0 / 0.55 | 1.10 / 0.50 | 0.25 / 0.13 | 1.6 / 1.5 |
| 64, 200,000 | 318 / 122 | 19.4 / 1.8 | 2.13 / 1.20 | 0.61 / 0.28 | 3.0 / 1.7 |
| 128, 200,000 | 388 / 241 | 5.5 / 2.3 | 1.88 / 1.44 | 0.47 / 0.32 | 20 / 9.5 |

**The last row did not keep the pace.** Its four processes were starved, and counted 45 and 298 updates a second of 444. A second run of the new code counted 145. At a load near 80, 64 aggregators
starved too: a p99 of 13.6 s for 0.2.0, and of 7.2 and 10.5 s for earlier states of the new code. A first try at 128 counted nothing, since the benchmark's processes did nothing but greet each other.
In every run the version had exactly the phones that got receipts.

**With two aggregators, calls halved but the cost did not quite.** Above idle, etcd took 0.035 and 0.019 cores, and in an earlier pair 0.050 and 0.032: 46% and 36% less, against an aim of half.
The aggregators' own time did not measurably fall (0.049 and 0.048 cores), though that includes the uploads and the blobs.

What each step gave with 64 aggregators:

| | Calls a second | Read, MB/s |
|---|---|---|
| 0.2.0 | 318 | 19.4 |
| The digest, and calls that carry the poll | 198 | 1.7 |
| A checking-in phone's claim is read with the poll that it waits for | 122 | 1.8 |

On separate machines, 96 aggregators and 55 storage nodes then kept every member at 0.8 of a core, and a close met time-outs. The aggregators' part of that was a read of every beat at each change of
phase, and 250 polls a second while closing. They now read only the members, only when those change, and poll 120 times a second in all.
With 64 aggregators here, that took a close from 4,988 calls and 50 MB to 3,629 and 29 MB, in the same 15 s. It was not measured again on separate machines.

## Failover

**Our first version was a second slower.** Beats 1.5 s apart needed `fence_after_s` raised from 2.5 to 3, and the watcher looks less often too. Now a beat says whether the next may be late, and one that
goes with a claim never does. In the simulation, 30 seeds each, the victim dies between a claim and its commit. Cells are mean and worst seconds.

| | Until it is fenced | The longest wait of its phones | Longest gap in receipts |
|---|---|---|---|
| 0.2.0, two aggregators | 2.8, 3.0 | 5.7, 6.7 | 1.6 |
| The first version | 3.9, 4.5 | not comparable | 1.6 |
| Now | 2.8, 3.1 | 5.3, 6.5 | 1.6 |
| 0.2.0, six aggregators | 2.4, 2.8 | 4.4, 5.8 | 1.5 |
| Now | 2.7, 3.6 | 5.1, 6.9 | 1.3 |

The first version was measured with phones that sent again without asking first. `benchmarks/failover.py` is unchanged: uploads leave a killed server in 0.3 s.

Running the whole simulation once with one bookkeeper found a stall: a leader that could not publish took the lead back before any other had waited its turn.
And a seat was refused as `maker_full` to a phone that another server had already counted, so that refusal now looks for the receipt first.

## The event loop

`python -m benchmarks.large_book`, at a load of 60. Only bookkeepers do any of this, and all but the first once a round.

| Seconds, and the longest stop of the loop in ms | 50,000 | 200,000 |
|---|---|---|
| A new bookkeeper reads every commit, 256 at a step | 1.6, 34 | 5.4, 35 |
| The layers' rules | 0.6, 37 | 1.1, 77 |
| Receipts' files and scores | 2.4, 106 | 5.2, 192 |
| The manifest and the learning state | 0.5, 44 | 1.5, 134 |
| Freeing the book | 0.1, 85 | 0.3, 265 |
| One maker's receipts from the archive | 0.9, 17 | 2.6, 16 |

The archive's row stopped the loop for 162 ms while it held a whole round at once. The third row used to follow the last layer, and now runs while layers are reduced. It shares the GIL with them,
and we did not measure what a close gains. Freeing the book bit by bit would be unsafe: a request that still held it would find a receipt missing, and say `stale`.

## Not built

| Option | Why not |
|---|---|
| Claims in the commit's transaction | With claims free (`experiments/no_claims.py`), two aggregators make 2.5 calls a second, and etcd takes 0.011 cores above idle in place of 0.019. That is under 4 core-s a round. But an update would be folded before its claim, and one phone in two places would mean taking it out of sums, log and checkpoints again. Folding after the commit works only for logs, so it would be a second way to count. |
| Claims at the invitation, or at the upload's first byte | A phone that moves to another server would need a live holder to let go, and a silent cut takes 30 s to notice. |
| Receipts in blobs | A look-up would read coded pieces, each commit would store one more blob, and a round that lost blobs could no longer say whose updates were lost. |
| Watching keys in place of polling | A beat must be written anyway, and the read rides on it for nothing. A watch would help only in the seconds of a close, and SQLite would need its own. |
| Reading only the keys that changed | A reply of 6 kB costs no more than an empty one. |

## What each aggregator reads

Every call wakes all of etcd's members, so an aggregator makes few. A claim and a commit each carry its beat and read the live keys, and a poll goes out only when
neither has for a while. That is `poll_s` near a round's end, a quarter of it there if the round is unpaced and counts 50 updates a second, and three times `poll_s` in a paced round that phones are checking in to, or in any that is a minute old (`polling.py`).
In a paced round, invitations, `latest` and `release` wait for that poll, unless 100 are waiting.

Only the leader and the two oldest other members read every beat and commit. The leader writes what the others need, so the ledger's load grows with the aggregators and not with their square.
A smaller cluster writes the digest only when there are new invitations, so that a process which starts later in the round knows of them.

| Another aggregator needs | It reads |
|---|---|
| The round's counts, and the sums of the beats | The leader's digest, with every poll. It is up to about 4 s behind (`state/digest.py`). |
| The members | Their keys, when the roster's revision has changed. |
| Whether the bookkeepers are alive | Their beats. They watch everyone else's. |
| A phone's receipt, or whether it is taken | Its claim, which names the holder and the first commit that may list it, and then that commit (`counting/finder.py`). |
| A maker's free seats | Everyone's requests, and the leader's table of who has committed what. |
| A sealed round's exact counts and its layers' rules | One record, which the leader writes after the seal (`closing/final.py`). |

A new bookkeeper serves from the digest while it reads the commits, and publishes only once it has them all. Claims are kept by round, and the leader deletes old ones a thousand at a time.

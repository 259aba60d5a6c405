# Planning the close, and a peer that falls silent

## The problem

On 16 aggregators a close took 9 to 10.5 s against a target of 8, and 9.4 s on three sites. We expected polls between the phases and the derived files to be the cause.
So each aggregator wrote down the start and end of every request, ledger call and computation, on separate machines with TLS and 1,500-byte packets.
Those machines spend about 8 ms of a core on each megabyte that they send or receive, so their links act as one half-duplex pipe of 70 to 100 MB/s. Unless a row says otherwise,
rounds had 4,000 lean phones, 16 aggregators of two cores and 15 storage nodes.

| Seconds from closing, in one round | Most reducers | The last |
|---|---|---|
| Sealed | 0.5 | |
| Fetching begins | 0.7 | |
| Sums added | 4 to 6.5 | 7.2 |
| Stepped and stored | 6.3 | 8.3 |
| Published | | 8.4 |

**The guess was wrong.** All the polls together were under a second. The mean machine had 4.3 s of work, so the floor was about 5 s, and the rest was uneven work:

- The plan evened out only the fetches. But a layer's files are 51 MB of pieces, as much as ten shares, and half the reducers had two layers.
- A helper did its own layer first. So those with the most to store waited, idle, for their groups, and then stored both layers at once.
- The slowest machine had two layers in all three rounds, and came last in all three. The rule for sparing slow machines, by the number of updates in their commits, spared two others.
- Old weights were fetched ahead on a guess at the reducers. Sparing one shifted every layer, so 37 MB more came after the seal.

## What changed

| Change | Gain |
|---|---|
| Beats say how many bytes a second commits have stored, and the leader ranks the reducers by it. Extra layers go to the fastest. | Together, on the same machines: |
| A layer after the first counts as seven fetches more, and the last layer is the one handed over. | from 8.9, 8.0, 8.4, 8.7 and 8.5 s |
| A helper starts its groups unasked, ahead of its own layer, and fetching starts at the seal, before the final counts. | to 5.9 and 6.1 s. |
| The leader names the reducers in the ledger when the round is nearly due. | They were not measured apart. |
| The next learning state is worked out beside the layers, and only the paces are added at the end. | The last result came 0.3 to 0.6 s before publication in earlier rounds of 50,000. |
| An owner that lags is asked for several layers at once when fewer than six requests are open. | Three sites: from 7.0, 6.3 and 7.5 s to 6.3 and 6.6. That is within the noise, but the trace showed a link idle for 2 s behind one connection. |

The rate of commits was chosen because it follows the machines' real cost for a byte. Over 16 machines it ran from 23 to 32 MB/s, nearly in the order of that cost, where the size of commits
did not. A step was first priced at ten fetches. The slow machines with one layer then came last, while the fast ones stood idle, so it is seven.
A reducer's last step is not priced at all, since it cannot begin until the helpers are done.

## The pacer's tail

Full rounds of 50,000 then closed in 10.2 s on 32 aggregators and 10.6 on 16, although nearly every reducer was done by 7 or 8. In the second we sampled each connection.
One had begun while its sender's link was crowded, and had lost 33 packets. [The pacer](between-sites.md#congestion-control) cut it to 2.7 Mbit/s, and then raised it by a tenth a tick, for four seconds, on an idle link with a round trip of 2 ms.
That suits commits, which come again and again. In a close every connection is waited for, and the link empties as the others end.

So between aggregators the limit doubles after a tick with no loss and under 30 ms of queue. We kept the pacer, since beats share those links, and we did not add a second request for the same sum, which would double a slow owner's load.
One round of 30,000 on 14 aggregators then closed in 6.0 s, with the last reducer 0.6 s behind the median. One short round on three sites took 8.3 s, so there it showed no gain. Two runs prove little.

A round of 50,000 also takes the leader a second from the seal to the final counts. Fetching no longer waits for them.

## A death as the round closes

One of 16 was killed as it saw closing begin, with a full backlog of logs. The close took 13.8 s: 3.1 to fence it, 1.9 to count what its phones sent again, and 8.8 from the seal.
One survivor had begun a stored replay during closing. The seal threw that away, but its reads had held that survivor's last commit for 1.6 s. No such replay begins now.

Each survivor still reads a fifteenth of the logs and sends a second model's worth of sums. Adding those to its own live sum would save about 2.5 s by arithmetic, and leave about 9.
That misses 8 s too, and a tag would no longer be one owner's count, so it was not built.

## On one machine

With two aggregators and five nodes on loopback, `perf` put a close at 10.5 core-s: 3.2 in BLAS, 1.9 in the aggregators' kernel time, 0.9 in NumPy, 0.7 in Python, 2.1 on the nodes and 0.7 in etcd.
Half of that kernel time was threads waking each other. NumPy gives up the GIL for every operation, and a layer was cut into 58 blocks.

| 24 layers' arithmetic on 8 threads, two runs on a busy machine | Wall, s | Core-s | Switches |
|---|---|---|---|
| Blocks of 32,768 values | 2.0, 2.2 | 5.9, 6.1 | 16,000, 21,000 |
| **Blocks of 262,144** | 1.2, 1.1 | 5.5, 4.8 | 5,000, 4,000 |
| Small blocks on 4 threads | 1.5, 1.5 | 5.1, 4.9 | 3,400, 3,500 |

An aggregator also polled 16 times a second while it reduced, although nothing can be published until it is done. It now polls twice a second then, and etcd's part fell from 0.7 to 0.4 core-s.
**In whole closes neither gain showed.** In turns at a load average of 35 to 45, six closes took 2.2 to 3.3 s and 11.0 to 14.8 core-s before, and 2.7 to 3.8 s and 11.0 to 14.4 after, with other changes in between too.
The kernel then spent 1.4 core-s on clearing fresh pages, where it had spent 0.3. Twelve layers under way at once need 200 to 300 MB more than the round did.

| Six closes each, in turns, at a load average of 21 to 50: median and range | Seal to published, s | Core-s | An aggregator's GB after two |
|---|---|---|---|
| Before this work | 2.4 (2.0 to 2.9) | 14.0 (12.4 to 15.8) | 1.2 |
| **Twelve layers at once** | 2.2 (1.8 to 2.9) | 12.2 (11.2 to 14.4) | 1.0 |
| Six | 1.8 (1.6 to 2.3) | 11.3 (9.1 to 13.0) | 0.8 |

Six is cheaper here, and twelve stays. A layer keeps its place while it is stored, so with slow storage six failed the simulation's bound on a close of 40 layers.
Freeing the place once a layer is encoded, under a separate bound on the files that wait, should give both. It was not built.

## Silence

Aggregators that were cut from each other in a close held it for a minute. A reducer could not tell a peer that was adding up a group from one that it would never hear from, so its patience had to suit the first.

| Way | Why not |
|---|---|
| A shorter limit on the whole call | A large model, or links that are all slow, would send every close by storage, with up to eight times the bytes. |
| Greeting the peer while waiting | It shows that a new connection works, and not that this one does. |
| **The peer says every 0.75 s that its answer is coming, and a call ends after 3 s without a byte** | |

A peer that fell silent is asked nothing more in that close. In the simulation, nine aggregators that are all cut apart publish within two silences: one for a helper, and one for the owners in its group.
We also built a fresh greeting of everyone at the first silence, expecting a third silence for those who help with logs. No test needed it, so it went.

## Not built

| Option | Why not |
|---|---|
| Storing the bfloat16 and 6-bit files after publishing | They are 22% of the last store, 0.13 s of a close, and 2 s of 40 with a model ten times the size. Phones want the 6-bit file at once. The optimiser's state and the average cannot be derived once the logs are gone. |
| Fetching sums before the close, and only later updates after it | At 100 updates a second, six seconds of updates are as many bytes as all the sums. |
| Fetching from an owner as soon as it has flushed | At most 0.6 s, for a copy of every sum, since a closing round may still take a resend. |
| One native call to unpack and add a share | NumPy takes 3 ms a share, so 0.1 core-s a close on two aggregators. |
| Rounding updates to fewer bits | It would cut a third of the sums' bytes, but it changes the totals that makers check. |

## The plan in short

Shortly before the close the leader ranks the aggregators by how fast their commits go, so that each can fetch its layers' old weights ahead (`plan.py`).
Twenty-four layers do not divide evenly among 16 or 64 aggregators. The fastest take the extra ones, and a reducer with more than the mean to do has others add up groups of shares for it, which they do first.
Each aggregator then sends and receives about one model's worth, however many there are. One under three quarters of the usual speed
only sends its own shares. At most a fifth are spared so, and the leader too when there are more aggregators than layers.

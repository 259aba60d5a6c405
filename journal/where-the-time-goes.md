# Where the time goes

**Problem.** Speed work needs one repeatable table: a round's time and cost beside the least that the hardware could need, each phase's tail, what the servers were doing, and why the last were last.
`layerfold bench --timeline` prints it. [The benchmarks' page](../benchmarks/README.md#where-the-time-goes) says how each part is measured. Add a section here after each big change.

## Before placement, quicker closes and the cheaper wire

Commit `b09cf12c`. Its phones already leave a silent server early. Every round was verified, and every total recomputed. All servers and phones shared one machine and its loopback, so no figure has delay, loss or 1,500-byte packets.

| Job | Command, after `layerfold bench --timeline` | Machine | Runs |
|---|---|---|---|
| The customer's round | `--paced --lean --tls --processes 3` | Four cores of a Xeon whose other 28 were busy | One, of full size and length |
| 32 small models | `--models 32 --dark --seconds 90 --aggregator-set memory_gb=16` | A quiet EPYC of 32 cores | Three |
| 32 models, a tenth of full size | The same with `--model tenth` | The same | Three |

**The rounds of 32 models are smaller than the target.** They have its rate, 200,000 phones in ten minutes, but last 90 s, so they count 30,000. Their updates are a hundredth and a tenth of full size, and nothing is downloaded.
Their closes weigh nearly seven times as much for each phone, and bunch more tightly than in ten minutes. Six aggregators and three storage nodes ran, with a third of each dark. In every job an aggregator was killed halfway.

Cells are medians over the runs, with the range where it matters.

| | The customer's round | 32 small models | 32 models, a tenth |
|---|---|---|---|
| Phones counted | 5,000 | 30,096 | 30,322 |
| **Seconds** | **444** | **105** (104–106) | **115** (113–117) |
| Limit: the last counted phone's last byte | 439 | 100 | 102 |
| **Servers' core-seconds** | **287** | **474** (438–488) | **659** (607–661) |
| Limit, which is the sum of the next five | 104 | 24.5 | 54 |
| ... downloads: bytes × (cipher + send) | 54.4 | 0 | 0 |
| ... uploads: bytes × (receive + cipher + hash), and an add for each value | 12.9 | 1.0 | 8.4 |
| ... commits: bytes × (cipher + hash + each copy over TLS to disk) | 22.4 | 2.2 | 20.2 |
| ... requests: handshakes, and signatures checked and made | 13.3 | 20.7 | 21.9 |
| ... closes: Adam's step, and saving 12 bytes a value | 1.0 | 0.6 | 4.4 |
| **Times the limit** | **2.8** | **19** | **12** |
| Core-seconds of aggregators' event loops | 38 | 233 | 251 |
| ... their handshakes | 7 | 80 | 96 |
| ... their downloads | 126 | 0 | 0 |
| ... their uploads | 11 | 6 | 15 |
| ... their working threads | 61 | 60 | 148 |
| ... storage nodes | 27 | 39 | 67 |
| ... etcd | 19 | 53 | 58 |
| *Half, 90% and the last had finished, s from the start* | | | |
| Receipts, over phones | 239, 381, 439 | 48, 76, 101 | 49, 82, 109 |
| The last receipt, over models | 439 | 89, 98, 101 | 95, 104, 109 |
| Published, over models | 444 | 100, 104, 105 | 112, 114, 115 |
| *Lengths, s: half, 90% and the last* | | | |
| Closing to sealed, over models | 0.5 | 2.5, 5.1, 9.8 | 4.7, 9.6, 10.4 |
| Sealed to reduced, over models | 4.0 | 5.9, 7.6, 8.3 | 9.5, 12.2, 16.6 |
| Sealed to reduced, over aggregators, each at its worst | 4.0, 4.0, 4.0 | 6.8, 8.3, 8.3 | 15.1, 16.6, 16.6 |
| Reduced to published, over models | 0.03 | 1.3, 3.0, 3.3 | 1.9, 4.6, 6.2 |
| **The whole close** | **4.5** | 9.2, 13.2, **16.4** (15.7–16.6) | 17.8, 21.7, **24.1** (22.9–24.7) |
| *Single requests, s* | | | |
| Last byte to receipt: typical | 0.96 | 1.5 | 2.0 |
| ... **the slowest 1%** | **1.8** | **3.8** (3.5–7.6) | **8.2** (8.0–11.6) |
| ... the longest | 7.6 | 14 (13–28) | 29 (28–32) |
| ... the slowest 1% of the worst model | | 11 (8.7–15) | 19 (16–24) |
| First try to first byte: typical, slowest 1% | 0.26, 0.51 | 0.16, 1.8 | 0.06, 10.2 |
| Commits, and their mean length | 555, 0.11 | 4,799, 0.67 | 4,681, 1.19 |
| *% of the time up to 90% of receipts: aggregators, storage nodes, etcd* | | | |
| Computing | 15, 0.6, 0.5 | 47, 3, 18 | 44, 7, 16 |
| Sending, and other work in the kernel | 4.5, 0.2, 0.1 | 8, 5, 6 | 9, 6, 6 |
| Waiting for a core | 7, 0.8, 0.6 | 12, 10, 6 | 21, 10, 6 |
| On disk | 0, 2.3, 0.3 | 0, 2, 3 | 0, 4, 5 |
| Waiting for others | 73, 96, 99 | 34, 79, 67 | 25, 74, 67 |
| The busiest aggregator's loop: running, and waiting for a lock | 6, 0 | 60, 4 | 57, 17 |
| % of the slowest 1% of receipts that overlapped the kill | 4 | 97 (91–99) | 82 (80–83) |
| Seconds until every upload that was open at the kill had its receipt | 10 | 13 (12–26) | 28 (27–30) |

The Xeon's prices were 0.16 ns a byte for the cipher, 0.12 to send, 0.07 to receive, 0.025 to hash and 0.42 to write, 0.20 ns an add, and 178 µs a connection.
The EPYC's were 0.26, 0.18, 0.13, 0.021, 0.36, 0.13 and 138. The cipher is OpenSSL's, so a faster one would go under this floor. The commits' floor takes today's committed bytes as given.

### The customer's round: phones set the time, and bytes the cost

Servers mostly wait for phones, and only the last 5 s of 444 are theirs. The last tenth of the phones sent and waited as long as the rest (2.6 s and 0.9 s). They were last because invitations are spread over time.
A receipt waits for the next commit, which itself takes 0.11 s. Of the slowest 51, 46 did only that, and two were caught in the kill. The close's two reducers ended together: 1.0 s to add, 2.0 s to step and 0.9 s to store.

So give each server less to do. Downloads are 72 core-s above their floor. The loops, nodes and etcd take 83 in all, and move few bytes.

### 32 models: the aggregators' loops are the wall

The loops take half of all core-seconds with small models, at 7.7 ms a phone. The busiest runs 60% of the time, so by arithmetic a crest of 1.5 nearly fills four, and is too much for the three that a kill leaves. That is the tail of the receipts.
Storage nodes and etcd wait for the aggregators, and disks do not matter here. A commit carries six updates, and takes 0.67 s though it holds only 170 KB.

The last closes were last because they waited for each other, and not because they had more work. Each of the slowest overlapped 21 to 31 others, and one of 67,000 values took 16.6 s.
In each run, the same aggregator was the last reducer of all three slowest. Its last batch spent about half of its time, or more, before the sums were added.

So change how they coordinate: fewer pairs of model and aggregator, and closes in turn. After that come handshakes, at 0.7 ms a connection against a floor of 0.14.

### Masks and a budget

Only a trial was run: `--models 4 --phones 40000 --seconds 90 --masked --processes 2`, on the Xeon's four cores, which were full. It counted 6,033 phones, and passed its checks, which did not yet recompute a private model's sums of codes. They do now.
Receipts came 9 s after every server was killed, and the slowest close after that took 34 s. Key holders took 72 of 255 core-s. With `--dark` as well, no receipt came after the restart, since such a cluster waited for an operator.

## The instrument

| Question | Chosen | Passed over |
|---|---|---|
| What is the floor? | Bare primitives of libraries, priced after each round, in about a second | Timing the servers' own stages. That floor would fall with every gain, and rise with every loss. |
| What is a server doing? | Threads' states in `/proc`, with the kernel's own counts of time | Spans inside the servers, which cost the loop that they measure. Nothing was added to the servers. |
| How is a round shortened? | Fewer phones on faster clocks, at the same rate, with admission on | Tickets made by the load itself. They are cheaper, and would hide check-ins, of which there are 2.6 for each phone counted. |

Samples cannot tell sending from other work in the kernel, nor the interpreter's lock from another. What a slow receipt overlapped is no proof of its cause.
A first version took a storage node's loop to be 59% busy, because it had picked a process that had only just started. It now passes over short lives.

## The question for separate machines

**Do six aggregators and three storage nodes take 200,000 full-size uploads in ten minutes over 32 models, with a site dark and an aggregator killed, when sites are 50 ms apart, lose a few packets, and have real disks?**

One machine cannot say. The uploads are 11 Gbit/s, which loopback carries in large packets with no delay. A commit's round trips cost nothing there, and three nodes share one disk and its cache.
[An earlier model to scale](separate-machines.md#real-machines) was wrong by a factor of 2.6. Nor can one machine cut a site's power.

The smallest cluster has four aggregators, two storage nodes, one machine for the dark site and four for phones. Each storage node needs 46 GB for two versions of the 32 models of seed 0, and room for commits.
It is worth asking only once `--models 32 --dark --model tenth` meets the waits on one machine. [The commands](../benchmarks/README.md#from-several-machines) are `bench add-models`, `bench slice --models` and `bench verify --log`.

## After placement, quicker closes and the cheaper wire

Commit `d64c7ebd`, on the EPYC, in one run: `--models 32 --dark --seconds 300 --processes 12`. It has the first table's rate and updates, but is longer, so closes weigh less and bunch less. That flatters every row of the second column.

| 32 small models | Before, 90 s | After, 300 s |
|---|---|---|
| Phones counted | 30,096 | 100,081 |
| Seconds, and their limit | 105, 100 | 296, 295 |
| Core-ms a phone, and their limit | 15.7, 0.81 | 7.8, 0.81 |
| ... event loops | 7.7 | 4.4 |
| ... handshakes | 2.7 | 1.8 |
| ... working threads | 2.0 | 0.55 |
| ... storage nodes and etcd | 3.1 | 0.96 |
| Last byte to receipt: typical, slowest 1%, longest, s | 1.5, 3.8, 14 | 0.98, 1.8, 10.7 |
| The whole close: half, 90% and the last, s | 9.2, 13.2, 16.4 | 1.3, 2.4, 2.7 |
| Updates in a commit, and its mean length in s | 6, 0.67 | 18, 0.20 |
| % of the time that the busiest loop runs | 60 | 40 |

Phones now set the time, and aggregators wait for them half of it. Of the slowest 1% of receipts, half only waited for their commit, and 42% overlapped the kill.
The cost is still ten times its floor, and four fifths of it is loops and handshakes. A counted phone makes 3.4 connections.

### The customer's round

`layerfold bench --paced --tls --lean --processes 12`, on a quiet Zen 3 of 32 cores with Python 3.11.7. The two commits ran in turns, and every round was verified.

| | Core-s | Receipt p99, s | Close, s |
|---|---|---|---|
| 0.6.0, `cdf463cc` | 349.6, 372.5, 344.6 | 1.76, 1.79, 1.77 | 2.47, 2.28, 2.31 |
| `f8abe97c` | 245.4, 242.0, 247.9 | 1.67, 1.69, 1.68 | 2.99, 3.19, 3.33 |

That is 0.70, where the aim is 0.6, and the close is slower. Of the 245, aggregators took 190, of which downloads were about 80. Storage nodes took 32, and etcd 22.

## On separate machines

**The answer to [the question](#the-question-for-separate-machines) is no.** We asked a smaller one, with updates a tenth the size and no downloads. Six aggregators of two cores and three storage nodes stood in three sites, of which one was cut off before the round.
The live sites were 50 ms apart and 30 ms from six machines of phones, and lost 0.05% of packets. Links carried 2.0 to 2.4 Gbit/s, in packets of 60,000 bytes, which flatters the servers. An aggregator lost its power in each round, and was started again 2 s later.

Commit `4d1676bd`, 32 models, one run each. Every model published, and every total was recomputed and matched.

| | 333 phones a second, for 300 s | 167, for 200 s |
|---|---|---|
| Phones counted | **62,372** of 100,000 | **29,620** of 33,333 |
| Refused as `stale` | 11,420 | 4,569 |
| Last byte to receipt: typical, slowest 1%, longest, s | 2.8, **148**, **282** | 1.9, **68**, **145** |
| The whole close: half, 90% and the last, s | 20, 30, **42** | 14, 26, **37** |
| Share of the time that the phones' loops ran | 0.55 to 0.70 | 0.14 to 0.26 |

**At the full rate the cluster fell behind before any fault.** The loops were full, and about 450,000 requests were refused as `overloaded`. After 170 s it had invited 77,000 phones and counted 31,000.
Admission goes on inviting while the doors refuse. Each refusal costs a handshake, and sends the phone to a server that is not its model's home, so 37,000 bodies were passed on.

**We guessed that half the rate would then meet the waits, and it did not.** The slowest 1% of the first minute's receipts already took 6 s, and [three models were starved](bugs/a-model-was-starved-across-sites.md).
A commit took 1.1 s here, against 0.2 s over loopback. So the next work is on admission and on the round trips of commits and closes, and it needs delay in the test that guides it.

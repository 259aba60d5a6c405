# A round of 200,000 phones

## The problem

[Receipts in columns](receipts-in-columns.md) were measured with bare senders, flat out, without TLS. The aims are for a round as phones make it: 99% of receipts in 3 s and none over 30,
8 core-ms a phone, 3 s from the seal to the version, and a first receipt 20 s after everything is killed.

## The benchmark

`benchmarks/large_round.py` uses the bench's generator, so every phone is the real client. Four things were added.

| What | Why |
|---|---|
| A connection for each request | The generator's phones shared kept-alive connections for check-ins. Handshakes turned out to be a third of the servers' cost. |
| Waves on uploads as well as on check-ins | Admission invites evenly, so waves of check-ins alone would not reach the commits. A crest is twice a trough, every 40 s. |
| Private totals are recomputed | The bench skipped them, since phones lack the noise's key. The chaos checker now works out the noise, and each distinct update once. |
| A second wait, from the start of the upload | A phone that meets a frozen server's handshake sends no last byte there, so the wait for a receipt hides its time-out. The longest wait is this one. |

The goal is 1.2% above the phones, so that the round is full and still open when everything is killed. The close that is timed follows that restart, so nearly all of its sums come from storage.

## Figures

Four aggregators and three storage nodes shared eight cores of an AMD EPYC with the phones, on a machine at a load of 35 to 56. Each column is **one run**, and every total matched.
The first was at half the pace on four cores, before commits were timed for a wait of 2 s and before requests became cheaper.

| | First, 20,000 | Privacy off | Privacy on | Aim |
|---|---|---|---|---|
| Phones, and seconds to the version | 21,217, 181 | 204,742, 596 | 205,161, 597 | 200,000, 600 |
| Receipts' median and p99, s | 1.9, 3.9 | 1.2, 2.2 | 1.1, 2.3 | 3 |
| From the upload's start: p99 and longest, s | 10.2, 14.8 | 5.7, 9.9 | 5.1, 9.0 | 30 |
| Core-ms a phone | 11.0 | 6.2 | 6.0 | 8 |
| Seal to published, s | 1.6 | **3.2** | 2.7 | 3 |
| First new receipt after the kill, s | 8.9 | **24.4** | **26.6** | 20 |

The first run's p99 could not have met the aim: with 48 updates waiting, commits were 3 s apart. Of the 6.2 ms, the event loops took 2.3, handshakes 2.0, other threads 0.8, etcd 0.9 and storage nodes 0.2.
Several changes lie between the columns, and this benchmark did not time them apart.

**Two aims were missed.** The restart took 15 s on sixteen cores with no phones waiting. Here ten processes start on eight cores, beside thousands of real clients that keep trying.

**A wrong guess.** We expected the servers to need most of the cores. The phones took 10 ms each, against the servers' 6.

**Unexplained.** One of three rounds of 300 phones took as long as its deadline, under the admission of that time. Its logs were not kept.
The likely cause is [the restart of every server](longer-commits-first.md#after-every-server-restarts), which this benchmark makes when the round is a few phones short. That ran rounds to their deadline until it was mended, and has its test.
Three later rounds of `--phones 300 --pace 10 --speed 4` took 66, 71 and 67 s, with a deadline of 372.

## The restart and the close, profiled

We kept the disks of a cluster that was killed with 200,000 receipts, and started copies of them.

**The restart is the comparison of the ledger's copies.** Each of three nodes reads three, so each etcd member, on its one thread, serves 600,000 claims. That was 17 s of 30.
We had expected Python's checksums to be the cost. They took 2 s, and etcd 13, half of it in its gateway to JSON. Pages now go by gRPC.
Reading that in Python is slower than reading JSON, so a witness's page is read only if its bytes differ from the node's own.

**The close is the leader's passes over the receipts:** 0.6 core-s for the shards, 0.4 for the lists' hashes, and 0.3 to 0.6 for each of the rates and the learning state.
Much of those two was one sort of every layer's norm by two keys, done three times. A radix sort of the groups, and then a sort of each, takes 20 to 35 ms where that took 165 to 199, with the same results.

In turns, with no phones, on five cores that also ran a soak and tests. The two changes do not touch each other's columns.

| | etcd's core-s until ready | All ready, s | Seal to published, s |
|---|---|---|---|
| Before | 11.9, 13.1, 13.2 | 26, 36, 34 | 4.4, 3.9, 4.8 |
| After | 6.7, 7.6, 7.7 | 23, 29, 26 | 3.9, 3.9, 2.6 |

The old code was once ready in 17 s on those cores, so the other work counts for more than the change. Whole rounds then ran on the same five, at about half the pace. Both verified, and **both miss the same aims as before.**

| | Phones a second | Receipts' p99, and the longest wait, s | Open at the freeze: longest, s | Core-ms a phone | Seal to published, s | Restart, s |
|---|---|---|---|---|---|---|
| Privacy off | 240 | 2.6, 10.8 | 8.7 | 6.6 | 3.1 | 25.2 |
| Privacy on, beside a soak, and at its end the whole test suite | 210 asked, and about 200 kept | 3.4, 16.5 | 15.4 | 6.5 | 5.3 | 29.4 |

In the first, etcd started after 5 s, the nodes were ready after 22, and the first receipt came 3 s later. Waiting phones retry on the same cores throughout.

| Not built | Would gain | Why not |
|---|---|---|
| Serve once one witness agrees | A third of the reads | It changes who is told of damage, for perhaps 3 s. |
| etcd's own hash of its keys | Nearly all of them | It checks no record's checksum, which is all that can decide between two copies. |

## A head start for the lists

With sixteen quiet cores each, the restart met its aim (16.4 and 16.7 s) and the close did not (3.5 and 3.3 s). So crowding had been the cause of only one miss.

Everything after the seal shares the leader's one interpreter lock. Alone on a core, for 200,000 receipts: hashing the phones takes 150 ms, the rest of the shards 250, the statements 290, their sort and hash 80, and the learning state 160.
Storing the hundred shards then took 300 more, with the leader idle.

| Option | Verdict |
|---|---|
| Every bookkeeper hashes and writes statements as it reads each commit | 25 to 36 MB in each for the whole round, and about 1.4 s more to catch up after a restart, by arithmetic. |
| **Only the leader does, on a thread, once the close is near** | Chosen. After the seal it adds the last commits, and merging two sorted runs is quick. |
| **The shards are stored while the scores and the learning state are worked out** | Chosen. It hides 0.27 s, by the timed stages. |

Our first form took its head start once. A leader that had just restarted took it while still catching up, on a part of the receipts, and the close was 2.7 s. It now goes on whenever 20,000 more are waiting.

In turns on the kept disks, with no phones and a load average of 70, seal to published took **1.89, 1.64 and 2.05 s against 2.57, 2.42 and 2.53.**

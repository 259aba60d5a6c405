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
That is a guess at the cause: the restart was not profiled.

**A wrong guess.** We expected the servers to need most of the cores. The phones took 10 ms each, against the servers' 6.

**Unexplained.** One of three rounds of 300 phones took as long as its deadline, under the admission of that time. Its logs were not kept.

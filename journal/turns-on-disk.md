# Private turns for 50 million phones

## The problem

A private round may count a phone only if it has rested for `gap` rounds, so every invitation and every upload asks when that phone last counted. The record
is 8 bytes a phone in up to 17 sorted files, published with each version. Every aggregator process held all of them. A model studying scale measured 177 MB for 20 million phones, and 868 MB for 100 million.

The account rests on the answer. A wrong "rests" costs one phone one round. A wrong "has a turn" makes the published epsilon false.

## Options

| Option | In each process, at 50 million | Verdict |
|---|---|---|
| No record: a keyed hash gives each phone its one round in every `gap` | Nothing | A phone that is not charging in those ten minutes loses the whole gap. The fleet that fills a round would have to be several times larger. |
| A filter with false positives, 16 bits a phone | 100 MB | It errs on the safe side. But it is still a copy that grows with the fleet, and it is a new stored format. |
| Each aggregator holds a range of hashes, and asks the others | 400 MB over their number | Two calls between servers for each phone. A death stops a part of all invitations until another has fetched that range, and two aggregators still hold 200 MB each. |
| Ask the storage nodes | Nothing | They hold coded pieces. A look-up would be 16 ranged reads, decoded while a node is down, and no hash covers a range. |
| Keep each phone's claim in the ledger for `gap` rounds | Nothing | 50 million keys in etcd, where a million took 3.7 GB. |
| Map copies on the scratch disk | Only what the kernel caches | A failed read is SIGBUS, and a slow one stops the process with the GIL held. Nothing would check the bytes. |
| **Read pages of such copies, with an index and checksums in memory** | The newest file, and 16 bytes for 512 phones | Chosen. |

Only the last was built. The others were priced on paper.

**Nothing stored changes**, so there is no migration, and restores and rescues treat the record as before. The copies have no names and die with the process, so none can be stale.

- A page whose checksum is wrong, or that cannot be read, answers "try again". The file is fetched from storage into memory, and the next round tries the disk once more. Without the checksum, a page of zeros would have said "has a turn".
- A file that the disk will not take stays in memory.
- The newest file stays in memory. It is the only one that a close rewrites, so no close waits for a scratch disk, and each file is written there once.
- So do files under 256 kB, which is all of them up to half a million resting phones.

## Figures

`python -m benchmarks.turns`, three runs each way in turns, on a shared AMD EPYC. A look-up is of a phone that has a turn, which searches every file.

| 50 million resting | In memory | On the disk |
|---|---|---|
| The process grows by, MB | 410 to 435 | 78 |
| A look-up from the event loop, core-µs | 61 to 85 | 322 to 377 |
| The same with nothing in the kernel's cache, core-µs and ms | | 864 to 1,009, and 1.7 to 1.9 |
| Taking the files in, s | 0.3 to 0.4 | 0.6 to 0.9 |

Of the 78 MB, 26 are the newest file and 1.6 the index. The rest is the size of two files, and we take it for the buffers of the two that are fetched at once, which the heap had not given back yet.

A phone is looked up twice, so this costs about half a core-millisecond a phone at that size. The second look-up, at the upload, only repeats what the ticket already proves. It stays, because it is the one place that every counted update passes.

**What is left.** Each process still has a copy on its disk, and the kernel caches it while memory is free. A process that starts still fetches all 400 MB before it serves, which is over 3 s at 1 Gbit/s.

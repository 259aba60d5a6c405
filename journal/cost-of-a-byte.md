# The cost of a byte, from the fold to the disk

## The problem

A paced lean round of 1,700 phones takes in 7.2 GB. The aggregators' working threads, their upload threads and the blob servers spent 82 core-s on it (43.8, 5.5 and 32.9), which is
11 a GB. We guessed that the hardware needed 3 or 4, and aimed at 42. float32 also cost 4% more a GB than in release 0.2.0, and the largest process had grown to 1.5 GB.

"Idle" is 32 Zen 3 vCPUs without AVX-512. "Busy" is a Zen 5 at a load of 25 to 55, whose cache is always cold. Both are virtual machines.

## Where it went

`perf` of a whole round with a kill, busy, 88 core-s in all:

| Phase | Aggregators | Nodes | Bytes over TLS, GB |
|---|---|---|---|
| Uploads | 6 | | 7.5 |
| Checking, folding, logs and checkpoints | 26 | 17 | 12.0 and 1.5 |
| The replay after the kill | 7 | 2 | about 1.6 |
| The close | 12 | 2 | 1.5 |
| Every node copying version 0, and the start of version 1 | | 9 | 1.8, and part of 3.5 |
| The nodes' event loops | | 7 | |

The bytes are by arithmetic from the sizes of logs and versions. By kind, fresh pages were 12, OpenSSL's copies and records 10, the cipher 7, sockets 13, Python 15, hashes 5.5, waking 6, Muon 4.5, measuring and folding 3, and the code 1.3.
Nothing was over a fifth. Three suspects were innocent: five nodes already use *k* = 3, the nodes already write by O_DIRECT over old files, and they do not run aiohttp.

## The roofline

`experiments/byte_costs.py`, core-s a GB on the Zen 5 while it was quiet:

| | Copy | XXH3 | BLAKE3 | AES-GCM | Code, 3 + 2 |
|---|---|---|---|---|---|
| From main memory | 0.11 | 0.08 | 0.23 | 0.18 | 0.15 |
| From the cache | 0.02 | 0.02 | 0.18 | 0.12 | 0.05 |

An uploaded byte is hashed, measured, folded, sealed, hashed again and coded, which is 0.6 at best. Then it crosses TLS 1.9 times, and that decides the matter. On the idle machine one end of a TLS
connection costs 0.75 a GB, in the upload and download threads alike, which do nothing else. The round has 7.5 GB with one end in these servers and 18 with both, or **33 core-s before any other work**. With the passes,
the disks and Muon the floor is about 48. So the guess had left out the wire, and 42 was below the floor.

## What was changed

Figures are from the busy machine, side by side or in turns, unless they are marked as estimates.

| Change | By itself |
|---|---|
| One pool of pages for bodies, parity, sealed sums, reads and the close's totals and files. A replay drops each sum as it seals it, and reads two logs at once. | The largest process went from 1.43 to 1.18 GB, and to 0.97 once the optimiser's arrays were there too (single runs). Page faults were 8 to 12 core-s before and 7.5 after, and vary most with the host. |
| Each file of a new version is joined by one node, and copied from it by the others | Copying a version of 140 MB to five nodes: 4.1 to 3.1 core-s, and 4.85 before any change here |
| httptools in place of `http.server` and `http.client`, plain strings for paths, and no second hash of a copied blob | A commit's fixed cost: 7.6 to 6.1 ms for the writer, and 17.4 to 14.8 for five nodes |
| An idle connection's thread sleeps. Each woke twice a second. | 1.3 core-s, estimated |
| A packed tensor's norm in any order, where that is exact (below) | An update: 1,360 to 330 µs with AVX2, and 550 to 280 with AVX-512 |
| Stored sums are squeezed, except in private rounds | 35% of their bytes on Gaussian values, and about a quarter on [a round's sums](live-sums.md). By arithmetic that is 3% of what a lean round stores, and a quarter for float32. |
| Squeezing works on rows of eight values | 0.5 to 0.7 core-s a GB became 0.25, and 0.2 to undo. Before, it cost half of what it saved. |
| A log is hashed as each record is sealed, and pieces a strip at a time as they are coded | Cutting a log: 0.41 to 0.26 a GB. XXH3 fell only a tenth in a round, since that machine's cache is never warm. |
| A fold takes a thread for each 96 MB, not each 32 | With the above, waking in the working threads fell by a third. |
| OpenSSL keeps its read buffer between records | 3 to 6% of a node. `SSL_clear_mode` does not reach the record layer, and only `SSL_set_mode` does. |

**The norm.** The protocol adds squares in 32 lanes of float64, which costs 70 instructions a group with AVX2. But every square is a whole number of the least scale's last bit, squared. While the total is under 2^53 of those,
no addition is rounded in any order. So the codes are squared and added as bytes, and the condition is checked afterwards. It fails if some group's scale is under about a hundredth of the usual one, and that tensor then
takes the lanes as well, for a quarter more than before. We did not measure how often real gradients do that.

**Pages.** On these machines the host takes back what the guest frees, and a fresh GB costs 3 to 4 core-s. The old pool had a few buffers of each power of two, and missed whenever a log changed size. The new one lends
the lowest gap of one mapping, so the close works in what the uploads have left. Bodies go back when their block ends, since a lingering view must not take memory that was promised to uploads. All else goes back with its last view.

That showed a leak. The error of a write to a dead node was in a cycle with the frame that held its blobs, so each kept its parity until a collection. A test now runs such writes with the collector off.

## What did not pay

| Try | Result |
|---|---|
| A node waits for 4 or 8 MiB in its socket, not 1 | Nodes 1.62, 1.64 and 1.63 a GB, and the writer 1.70, 1.76 and 1.88. The sender's socket memory goes cold. |
| That, and writes of 16 MiB | 1.53 and 1.88: the same total. |
| Warming a body by a hash or a copy before sealing it | Within the noise. |
| Strips of 1.3 MB in all, or 14 | 0.26 and 0.32 a GB against 0.26 at 7. Each strip gives up the GIL six times, so the largest that works was kept. |

These were rejected by arithmetic, and not built:

| Option | Why not |
|---|---|
| More or fewer checkpoints | With one kill in this round the best ratio is 6, and it saves 0.4 core-s over 8. Longer rounds and full links want 8 or more. |
| All checkpoints in a burst, which halves the mean replay | [Receipts would wait behind it](commit-log.md). |
| Folding every third commit | 0.8 core-s, for bodies held three times as long and a freeze that must wait. |
| Hashing inside the native receive loop | About 2 core-s, by calling into the `xxhash` wheel's symbols from C. It is the next thing to take. |
| No check of a blob against its name before it is cut | 0.7 core-s, and a buffer that changed would be acknowledged and unreadable. |
| Muon's eigenvalues in float32 | Good on a benchmark's noise, and wrong on a gradient with a dominant direction. |

## A lost cancellation

One of 100 storms stalled after these changes, and the cause was older. A replay's thread overran, which retires its incarnation and raises an error at the same moment. `TaskGroup` raised the error and dropped the
cancellation. The replay's loop outlives errors, so the aggregator waited for it for ever and never joined again. `tasks.each` now lets a cancellation win, and an incarnation cancels its loops until they have ended.

## The whole

`layerfold bench --paced --tls --lean --phones 1700 --set invite_s=122 --seed 1`, verified, with a kill. The new side also has this release's other work, such as a dearer 6-bit encoder and quieter polls.

| Core-s | Working threads | Upload threads | Blob servers | Together | Largest process, GB |
|---|---|---|---|---|---|
| Zen 3, five rounds at once: before | 55.2, 57.9 | 7.4, 7.1 | 33.1, 37.2 | 96, 102 | 1.42, 1.48 |
| ... after | 46.1, 50.0 | 6.0, 6.0 | 30.0, 29.5 | **82, 85** | 1.18, 1.34 |
| ... after, without the sender's prefetch | 42.8 | 6.2 | 26.7 | 76 | 0.99 |
| Zen 3 alone, each on its own host: before | 43.8 | 5.5 | 32.9 | 82 | 1.5 |
| ... after all but the last change, on a quiet host | 44.4 | 5.8 | 24.1 | 74 | |
| ... after most, on a noisy one | 46.2 | 6.4 | 32.1 | 85 | 1.22 |
| Busy, in turns: before | 46.4, 48.9, 46.1 | 6.3, 6.4, 5.3 | 34.9, 40.3, 37.4 | 88, 96, 89 | 1.45, 1.43, 1.42 |
| ... after most, and last after all | 36.0, 38.3, 33.4 | 4.6, 3.9, 4.1 | 24.3, 25.9, 21.2 | 65, 68, 59 | 1.18, 1.34, 0.97 |

**The aim of 0.51 was missed: the one comparison on the same machine in the same minutes gives 0.85.** The busy machine gives about 0.7, but its load fell between the runs. The five rounds shared a disk, which took every
receipt p99 to 4 s or more and kept bodies in memory longer. Alone it was 1.77 and 1.91 s. The row without the prefetch is one run, and its downloads cost 4% more, so we read it as noise.

float32 flat out (`--tls --phones 3000 --senders 96 --processes 10`, idle, in turns) cost 1.92 and 1.81 core-s a GB, against 2.17 and 1.95 for release 0.2.0, at 4.2 and 4.6 GB/s against 3.6 and 3.7.
Its largest process was 2.3 GB against 2.0. Sealed sums moved into the pool after that, and it was not measured again.

What is left is mostly TLS and sockets. A large further gain needs fewer bytes on the wire.

# Moving and storing blobs

Reno, lanes, `vmsplice` and the TLS loop have since been [replaced](between-sites.md), and so have [the standard library's HTTP classes](cost-of-a-byte.md).

Aggregators commit 7.5 MB sums, about 20 at a time, to three of five nodes, and the project's headline figure is
core-seconds. The aim was 0.5 core-s per stored GB, sender included. An off-the-shelf store (Garage) had measured 8 to 11.

## The first receiver

`experiments/blob_transport.py` receives, hashes, writes and syncs such blobs in one thread. The figures are core-s per
GB, from two sets of runs on a machine with a load average of 66 and 126 on 32 cores (medians of 3 and 5 alternating runs).
A quiet machine had received at 0.2, under half the floor here, so read the ratios. The sender's `sendall` cost 0.5 to 0.9 throughout.

| Receiver | First | Second |
|---|---|---|
| Blocking socket, no hash and no write (the floor) | 0.44 | 0.46 |
| aiohttp, O_DIRECT | 1.57 | 1.32 |
| Blocking socket, page cache | 1.92 | 1.18 |
| Blocking socket, O_DIRECT, 256 KiB chunks | 1.63 | 1.62 |
| ... 1 MiB | 1.31 | 1.25 |
| **... 4 MiB** | **1.08** | **0.90** |
| ... 4 MiB in huge pages | 0.97 | 0.87 |
| ... 4 MiB with `SO_RCVLOWAT`, for fewer wakes | | 0.90 |

We expected small chunks to win, by hashing while the bytes are in the cache. They lost: the cost goes with the number
of writes. Huge pages gain too little to pin 4 MiB for every connection, and fewer wakes gained nothing.

So the node is the standard library's HTTP server, with a thread for each connection, and the client is `http.client` in threads.
A blob of any size streams through one aligned buffer. That missed the aim, at 1.6, 1.3 and 1.3 in three runs, the last with XXH3 names:
on that machine a bare send and receive alone cost 1.0 to 1.2. The verdicts on huge pages and fewer wakes were overturned below.

## At the pace of a ten-minute round

That round stores about 220 GB of sums. The nodes spent 145 core-s on it (0.66 a GB) and the aggregators about 100, of a target of 500 for
everything. The aim was to halve both. In the nodes' profile, 38% was the copy out of the socket, 13% Python, 6% pinning pages for O_DIRECT and 6% creating files.

`experiments/commit_transport.py` commits 9 sums to 3 of 5 receivers, with a pause between commits so that caches are cold. The ways take turns in the
same processes, because other work kept the load average at 8 to 39. Figures are median core-s per stored GB over 10 or 12 commits. The first receiver
measured 0.44 to 0.57 from series to series, and its sender 0.35 to 0.41, so compare only within a row or a table.

### Sending

With the chosen receiver and unpaced sockets, in one series:

| Sender | Sender | Nodes | |
|---|---|---|---|
| `sendall` | 0.71 | 0.29 | 0.30 and 0.44 in other series. A receiver that lets a whole sum queue up makes the sender fill fresh pages. |
| `MSG_ZEROCOPY` | 0.44 | 0.44 | Loopback copies anyway. It may do well on a network card, which was not tried. |
| `sendfile` from a memfd | 0.26 | 0.41 | Small pages, and sums would need a special buffer. |
| `vmsplice` and `splice`, from Python | 0.27 | 0.25 | |
| **The same loop in C** | **0.16** | 0.29 | With a pipe of 1 MiB. One of 256 KiB cost 7% more, and 64 KiB 22%. |

We chose Python first, since in an earlier series C had saved only 0.03 on both sides together. In the product that sender cost 0.41 to 0.43, no better than
copying, and 37% of its profile was `futex`: fifteen threads passed the GIL round twice a megabyte, and waking a virtual core is dear. In C it cost 0.25.

The kernel reads lent pages until the node has them. A write that is abandoned to a slow node can therefore carry bytes from a reused buffer. The node
hashes its own copy before it gives the file a name, so it refuses them. Our first test of this code freed its buffer too soon, and did receive other bytes.

### Receiving

| Change | Nodes | Verdict |
|---|---|---|
| Writes of 512 KiB, 1, 2, 4, **8 MiB** | 0.81, 0.57, 0.57, 0.50, **0.43** | We guessed a second time that chunks which fit in L2 would win. Each write puts the thread to sleep, and that costs more. |
| Receive and hash 512 KiB at a time, write 4 MiB | 0.58 against 0.50 | No. Even with no write at all, 256 KiB and 4 MiB cost the same (0.24, 0.25). |
| `MSG_WAITALL` | 0.49 against 0.48, and 0.50 against 0.54 | The kernel still wakes the thread for each packet. |
| `SO_RCVLOWAT` of 1, 2, 4 MiB, **the whole sum** | 0.41, 0.40, 0.38, **0.34** | Taken. The wait ends after 0.5 s whatever has come, so a slow link is not taken for a silent one. |
| Huge pages | 0.34 against 0.37 (0.48 against 0.47 before the other changes) | Taken. Buffers now come from a pool, so an idle connection holds none. |
| A sum at offset 0, 16, 64, 4,080 in its page | 0.27, 0.31, 0.28, 0.39 | Sums are page-aligned. NumPy's default is 16. |
| Writing over a deleted sum's file | 0.34 against 0.31, and 0.34 against 0.33 | We expected a saving and found none. Taken because a commit fell from 146 to 95 ms, and from 122 to 73. |

That disk is ext4 with `discard` and no journal, so the last gain may differ elsewhere. A deleted sum moves to `incoming/`, and a new one gets its name only once
it is synced, as before. A crash can at worst bring back the old name over other bytes, and no commit names that sum any more. A reader who has the file open
gets bytes that fail the hash. A file with a second link, or one found damaged, is never written over.

### Requests

- Sums go three to a request instead of two. In the product, batches of 16, 24 and 32 MiB cost the sender 0.25, 0.21 and 0.18, then 0.22, 0.18 and 0.18. The nodes
  showed no trend. We stopped at 24, because a batch must cross a slow link within the second after which a node counts as late.
- One connection to a node, not three, saved the sender 0.03 and took 93 ms instead of 73. One sum a request was quickest (55 ms) and dearest (0.60 in all, against 0.54).
- The three copies of a batch already leave together. We did not try to tighten that, since it helps only nodes that share a cache.
- Deletes are unchanged, by reasoning alone. Nine sums touch nearly every node, so telling only the holders saves little. Carried by the next write, they would come
  after the node's own sweep had found the garbage, and that costs a second ledger read.
- A socket that changes from BBR to Reno after it connects keeps its pacing timer. The sender cost 0.24 with BBR, 0.20 with that change, and 0.16 with Reno from
  the start. Only loopback would gain, so it was left.

### Result

`python -m benchmarks.storage blobs tls`, three alternating runs at a load average of 5 to 11:

| | Before | After |
|---|---|---|
| Sender | 0.47, 0.45, 0.46 | 0.20, 0.20, 0.21 |
| Nodes | 0.79, 0.73, 0.78 | 0.41, 0.41, 0.42 |
| A commit, ms | 139, 137, 151 | 70, 65, 66 |
| With TLS: sender | 1.07, 1.02, 1.15 | 1.09, 1.15, 1.09 |
| ... nodes | 2.00, 1.89, 2.02 | 1.21, 1.23, 1.20 |
| ... a commit, ms | 166, 152, 175 | 92, 92, 84 |

The sender is halved. **The nodes miss**: in 20 s of a real paced round they cost 0.45 a GB against the earlier 0.66. Nearly half of what is left is `recv`, a tenth the
hash and a fifth Python. A large further gain needs [fewer bytes](commit-layouts.md).

It is not only a gain for loopback at full speed. With the link shaped to 10 Gbit/s, an MTU of 1,500, Reno and a 6 MiB `tcp_rmem`, the sender went from 0.35 to 0.14 and the nodes
from 1.10 to 0.46. At 2 Gbit/s they went from 0.35 to 0.11 and from 0.99 to 0.37. The link set the commit's time in both. No real network card was measured.

## Reading

`response.read()` made fresh `bytes`, faulted in 4 KiB at a time. The reader's core-s per GB with four reads at once and one malloc arena, as in a close:

| Into | 7.5 MB, back to back | 7.5 MB, after 2.5 s idle | 75 MB, back to back | 75 MB, after idling |
|---|---|---|---|---|
| `bytes` | 0.58 | 0.54 | 0.85 | 1.16 |
| `bytearray` | 0.47 | 0.48 | 0.83 | 1.09 |
| A new mapping of huge pages | 0.36 | 1.24 | 0.35 | 2.29 |
| **`numpy.empty`** | 0.36 | 0.47 | 0.57 | 0.31 (2.67 at worst) |

The mapping looked best until we paused between bursts. Probably this machine's host takes free huge pages back. `numpy.empty` reuses what malloc holds. For one
read at a time, it is no clear gain over `bytes` (0.59, 0.65 and 0.77, against 0.74, 0.66 and 0.71).

## TLS

A flat-out round had cost the nodes nine times as much with TLS. A stored GB cost only 2.6 times as much. That round also lasted three times as long, and commits go
by the clock, so we infer that it stored about three times the bytes. In `layerfold bench --phones 800 --senders 96 --tls`, one run each, the work below took the nodes from 18.8 to 12.2 core-s.

Python reads one 16 KiB record a call, and frees the GIL each time. Several connections then spend more on waking each other than on the cipher. The nodes' cost, two runs each:

| | Core-s per GB |
|---|---|
| Each thread reads records as they come | 1.79, 1.79 |
| It waits until the chunk is in the socket | 1.57, 1.54 |
| **... and one thread decrypts at a time** | **1.09, 1.07** |
| The same, waiting for only 1 MiB | 1.17, 1.20 |

The lock is held only for records that have arrived, so a silent peer holds up nobody. It does limit a process's decryption to one core, which is about 1 GB/s.

- `TCP_CORK`, to put four records in a packet, saved the sender 0.07 and cost the nodes as much. It was removed.
- The cipher makes no difference: AES-128-GCM, AES-256-GCM and ChaCha20 all ran at 3.7 to 4.0 GB/s in OpenSSL 3.0. That is about a third of each side's cost.
- Python's `ssl` has no switch for read-ahead, and this kernel has no kTLS.
- Encrypting a sum once for its three nodes would let the sender lend its pages again. That is a cryptographic protocol of our own, and was not built.

## Placing copies

A call's blobs go in batches of 24 MiB, and each node gets three requests at a time, or [one when they are slow](full-storage-links.md). A node that finishes sooner takes
the next batch, so the load is even when the nodes are, and follows their speed when they are not. A fixed one-second
limit would add copies exactly when every disk is busy, so a request is late only when it also takes three times the
recent median.

## Many small files

Each node fetched a version's files one request at a time. With 1,000 small versions that cost 3.1 ms of processor time
a file over three nodes, and a refill of 73,000 files was stopped unfinished after more than two minutes. Fetching files
under 64 KiB 32 at a time brought it to 1.9 ms (on versions of fewer files, under another load), and 19,000 files refill in 21 s.
At a load average of 40 to 60 they took 11 s, before and after the work above, and 2.1 GB in large files went from 4.6 to 3.9 s and from 429 to 219 MiB. Writing small files
through the page cache took 9.3 s on a quieter machine and the same 11.5 core-s, so it was dropped. What is left is mostly creating and syncing each file.

The index of needed files began as Python sets, and a soak of 1,000 rounds showed a node growing by 9 KB a round. It is
now a scratch SQLite table, rebuilt at each start, and the same soak still shows 5 KB a round between rounds 500 and
1,000. A single node measured 61.6, 65.4 and 66.9 MB at 1,000, 2,000 and 3,000 versions, so the slope falls as caches fill. We rejected working it out from the next kept manifest alone. That
needs a file to be used by an unbroken run of versions, and a sweep should not rest on what a restore may break.

# Moving and storing blobs

Aggregators commit 7.5 MB sums, about 20 at a time, to three of five nodes, and the project's headline figure is
core-seconds. The aim was 0.5 core-s per stored GB, sender included. An off-the-shelf store (Garage) had measured 8 to 11.

## The receiver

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

So the node is the standard library's HTTP server, with a thread and one aligned buffer for each connection, and the
client is `http.client` in threads. A blob of any size streams through that buffer. [Storage](../docs/storage.md#figures)
has the product's figures. They miss the aim, at 1.6, 1.3 and 1.3 in three runs, the last with XXH3 names: on that machine a bare send and receive alone cost 1.0 to 1.2.

## Placing copies

A call's blobs go in batches of 16 MiB, and each node gets three requests at a time. A node that finishes sooner takes
the next batch, so the load is even when the nodes are, and follows their speed when they are not. A fixed one-second
limit would add copies exactly when every disk is busy, so a request is late only when it also takes three times the
recent median.

## Many small files

Each node fetched a version's files one request at a time. With 1,000 small versions that cost 3.1 ms of processor time
a file over three nodes, and a refill of 73,000 files was stopped unfinished after more than two minutes. Fetching files
under 64 KiB 32 at a time brought it to 1.9 ms (on versions of fewer files, under another load), and 19,000 files refill in 21 s.

The index of needed files began as Python sets, and a soak of 1,000 rounds showed a node growing by 9 KB a round. It is
now a scratch SQLite table, rebuilt at each start, and the same soak still shows 5 KB a round between rounds 500 and
1,000. A single node measured 61.6, 65.4 and 66.9 MB at 1,000, 2,000 and 3,000 versions, so the slope falls as caches fill. We rejected working it out from the next kept manifest alone. That
needs a file to be used by an unbroken run of versions, and a sweep should not rest on what a restore may break.

# What the customer's round costs above its floor

## The problem

The round cost 2.7 times its floor, and the aim was 2.0. Downloads, etcd, working threads and nodes held most of the difference. **We found one gain there, of about 1.5% of the round.** This entry is mostly the profile that shows why.

`perf record -g` of every server, for 35 s in the middle of `layerfold bench --paced --tls --lean --seconds 105 --kill none`. One run, on four cores of a virtual Zen 5 whose other cores were full.

| Part | Core-ms a phone | Where |
|---|---|---|
| Downloads | 16.1 | The cipher, with its wait for the model, 44%. The kernel 55%: getting and clearing a socket's pages 19, TCP 16, the copy 5. |
| Working threads | 8.9 | Folding, squeezing and measuring 25%, sending to nodes 28%, the seal 8%, XXH3 7%, fresh pages 6%, parity 5%, Python 11% |
| Event loops | 7.7 | Phones' requests 64%. Commits, the ledger and polls 18%. |
| Nodes | 5.8 | Receiving and decrypting 42%, Python 26%, writes and syncs 13% |
| etcd | 5.6 | Flat. The largest item is being switched in, at 12%. |
| Uploads and handshakes | 4.1 | |

Each pass over the bytes is one that a promise needs, and none is made twice. The floor prices each with warm caches. A download's cipher costs 0.077 ns a byte there, and 0.16 from a model that lies in main memory.

## The prefetch, on AMD

[The strips' prefetch](own-records.md) had been tuned on a Xeon only. `experiments/prefetch_strips.c` gives each way a megabyte in turn. One run on the Zen 5, in ns a byte:

| Strip, and its prefetch | Sealing | With the send |
|---|---|---|
| 1,536 bytes, a record ahead, into the second cache, as before. Two arms. | 0.160, 0.161 | 0.430, 0.434 |
| None | 0.250 | 0.526 |
| Strips of 768, 3,072 and 6,144 | 0.174, 0.165, 0.167 | 0.441, 0.428, 0.433 |
| Every other line | 0.253 | 0.532 |
| A record ahead, into the first cache | 0.149 | 0.417 |
| **Two strips ahead, into the first cache** | **0.144** | **0.408** |
| Two strips ahead, non-temporal | 0.140 | 0.402 |

That is 5% of a download, or about 4 core-s a round by arithmetic. The real lanes, side by side in `experiments/download_costs.py`, took 0.415, 0.457 and 0.410 core-s a GB against 0.490, 0.458 and 0.522. We timed no whole round with it.
Only AMD's processors take the new way, since we had no other to time it on. The non-temporal hint once cost a Xeon 41%, so we left it.

## Tried, or worked out, and not taken

| Option | Why not |
|---|---|
| A node writes small blobs through the page cache, with no `ftruncate` (`experiments/small_blob_writes.py`) | Up to 60 KB it saved 15 to 22% of a file's time in the kernel, which is 0.03 to 0.16 ms. At 250 KB it cost 10 to 19% more, and at 3 MB over twice as much. It would be a second way to make a file durable, for under 1% of 32 small models. |
| A node writes only a blob's last block through the cache | It cost 2 to 20% more at every size. |
| Fewer stored sums of small layers, by counting a fixed cost for each blob | By arithmetic a quarter fewer files with 32 small models. A replay would fetch about three times as many logs, just after a kill. |
| etcd's flags and Go's settings | [Earlier](cost-of-waking.md#an-idle-etcd) [entries](ledger-cost.md) tried them, and this profile showed nothing new. Its members' probes still shake hands each time. |

## What stands in the way

By the table, the parts that only move bytes are about 30 of the 48 core-ms, and run at the speed of memory or of the kernel. So 2.0 needs fewer bytes or fewer passes, as with [sealed files](sealed-downloads.md) or a CDN.

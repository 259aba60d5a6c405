# Why the lean round does not reach 0.55

**Problem.** The ten-minute round should cost 0.55 of release 0.2.0's core-seconds, which is about 300 on Zen 3. It cost 0.78, and [0.83 in the last measurement](earlier-figures.md#the-ten-minute-round), on a noisy host. We profiled it again, to find a part that was far above its floor.

## Where it goes

`perf` of `layerfold bench --paced --tls --lean --phones 1700 --set invite_s=122 --seed 1`, on a Zen 5 at a load of 20 to 40. One run, 172 core-s.

| Part | Core-s | Its largest pieces |
|---|---|---|
| Aggregators' working threads | 42 | The close 10, fresh pages 4, the cipher 4, XXH3 3, folding and measuring 3, the replay 3 |
| Downloads | 35 | The kernel 15, the cipher 6, copies 6 |
| Blob servers | 31 | The kernel 14, copying versions 8 |
| Event loops | 26 | The interpreter 16. Check-ins are about two fifths, and 22 signatures a second on each aggregator a seventh. |
| etcd | 26 | It costs three quarters as much before the first upload as in the middle of the round. |
| Uploads and handshakes | 10 | |

By arithmetic the whole round has about 300 GB with an end of TLS in these servers: 193 down, 21 up, and both ends of 42 between them. On Zen 3 an end costs about 0.72 core-s a GB, and the downloads of whole rounds took 0.78 to 1.0.
**So TLS alone is 216 of the 300 core-s that the target allows.** The other 84 would have to pay for checking, sealing, coding, folding, the disks, the close, the loops and etcd, which take about twice that.
At [the floor of a send](download-floor.md#the-floor) on a quiet host, 0.45, the same bytes would cost 135, and the round would be close to the target.

## Ways to send, on Zen 3

[The earlier ways](download-floor.md#ways-to-send) were compared only on Zen 5, and Zen 3 is further from its floor. `experiments/send_ways_zen3.patch` draws a way for each step within one process.
Cells are a part of today's cost, which was 0.73 to 0.75 core-s a GB on an idle Zen 3 and 0.47 on a busy Zen 5. Two arms of today's way differed by up to 3%.

| Way | Zen 3, three runs | Zen 5, one run |
|---|---|---|
| No prefetch | 0.98, 1.00, 1.00 | 1.08 |
| A non-temporal prefetch of the next record | 0.98, 1.03, 1.03 | 1.01 |
| Prefetching the batch in eight streams | 1.02, 1.01, 1.03 | 1.14 |
| The same, every other line | 0.99, 0.99, 1.01 | 1.13 |
| Prefetching the record in four streams | 1.00, 1.01, 1.03 | 1.08 |
| No prefetch, and batches of 64 KiB | 1.02, 1.02, 1.02 | 1.12 |
| ... batches of 256 KiB | 0.96, 1.00, 0.99 | 1.12 |
| ... sending from the memory BIO | 1.01, 1.01, 1.01 | 1.20 |
| ... the same in 64 KiB | 0.98, 1.00, 0.97 | 1.11 |
| ... a corked socket BIO | 1.00, 1.02, 1.01 | 1.17 |
| A source that is always in the cache, which no real send has | 0.94, 0.95, 0.94 | 0.84 |
| **OpenSSL keeps its write buffer**, against not | 1.00, 0.98, 0.98 | 0.98 |

We had expected the wait for memory and the copies to be Zen 3's gap. Without the first it gains 6%, and without two of the copies nothing. That leaves the cipher, OpenSSL's work for each record, and the kernel.

The last row was taken. The layer that writes records takes `SSL_MODE_RELEASE_BUFFERS` at the handshake and never looks again, so each record was allocated and freed. Nothing can then release the buffer of an idle connection,
so only the first 1,024 descriptors keep theirs. It gains about 2 core-s a round by arithmetic, which a whole round cannot show.

## Tried, and not taken

| Try | Result |
|---|---|
| Vector loops in place of `rep movsb`, by `GLIBC_TUNABLES` | 2% of a download on either processor, between processes whose noise is as large. A server would have to start itself again to set it. |
| `MADV_COLLAPSE` on one aggregator's heaps, beside another | Its loop went from 0.98 of the other's to 0.93, 0.94, 0.93 and 1.00, in windows of 30 s. Nodes and etcd gained nothing. That is about 2 core-s a round. |

These were estimated from the profile, and not built. Together they would take off about a twentieth.

| Option | Core-s | Price |
|---|---|---|
| Claims in the commit's transaction, and folding after it | 8 | A phone that is claimed elsewhere spoils a stored log, in about one commit in ten. It is new protocol where nothing may count twice. |
| Folding every third commit | 2 to 4 | Bodies outlive their requests. |
| Timing a commit from its oldest update | 1 | An eighth fewer commits, but a poll then falls between many of them. |
| Fewer checks of tokens that lose the draw | 2 | A phone with an expired token would hear of it later. |
| Logs of 12 times the sums, not 8 | 1 | A longer replay. |

## What would reach it

A cheaper byte over TLS, or fewer of them. OpenSSL has wide AES-GCM only for AVX-512, though Zen 3 has VAES too, and it copies each record before it encrypts it. A library without those two limits, or TLS in the kernel,
is the thing to try, and [neither could be had here](download-floor.md#ways-to-send). A CDN takes two thirds of those bytes away today.

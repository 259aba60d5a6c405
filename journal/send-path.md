# Sending 900 GB a round

**Problem.** Every phone downloads the whole model, so downloads are six times the uploads. A round with them should cost 300 core-s,
of which uploads take about 150. That leaves 0.17 core-s per GB.

The figures come from `experiments/send_paths.py`, on a 32-core virtual machine (Linux 7.3, ext4, loopback) at a load average of 145 to 200.
The same work costs about half as much when it is quiet, so trust the ratios. Each cell is server core-s per GB in three alternating runs.

## What was tried

| Way | 16 fast readers | 500 readers at up to 6 MB/s |
|---|---|---|
| `loop.sendfile` from a file in the page cache | 0.33, 0.38, 0.39 | 0.17, 0.15, 0.15 |
| aiohttp's `FileResponse` | 0.35, 0.39, 0.37 | 0.23, 0.23, 0.19 |
| Writes of 1 MiB from memory | 0.33, 0.33, 0.28 | 0.50, 0.40, 0.50 |
| A blocking `sendfile` in a thread | 0.37, 0.39, 0.35 | 0.18, 0.16, 0.17 |
| Our own loop round `os.sendfile` | 0.32, 0.33, 0.27 | 0.13, 0.12, 0.14 |
| The first, with `SO_SNDBUF` at 4 MiB | 0.29, 0.26, 0.28 | 0.14, 0.14, 0.13 |
| ... `TCP_NOTSENT_LOWAT` at 128 KiB | 0.38, 0.40, 0.43 | 0.29, 0.23, 0.29 |
| ... a file of 4 KiB pages, not large folios | 0.48, 0.36, 0.32 | 0.23, 0.17, 0.17 |
| ... a file on tmpfs | 0.41, 0.38, 0.31 | 0.23, 0.21, 0.20 |
| ... **CUBIC in place of BBR** | **0.18, 0.13, 0.14** | 0.17, 0.12, 0.15 |

We expected the pages behind the file to matter most. They matter little, and the product already gets large folios, because it writes each file in one call.
The clue was that copying from memory cost no more than `sendfile`, so the bytes were not the cost. It was the congestion control: this machine defaults to BBR,
which paces its packets, and changing that alone halves the cost on both sides of the socket.

A second series, at a load of 66 to 88, with fast readers. Reno stands in for CUBIC because any process may choose it, and loopback loses no packets.

| Way | Server | Readers |
|---|---|---|
| `loop.sendfile`, BBR | 0.37, 0.36, 0.35 | 0.25, 0.28, 0.26 |
| Reno, set on the listening socket | 0.22, 0.17, 0.20 | 0.17, 0.14, 0.15 |
| **Reno, set for each download** | 0.18, 0.19, 0.19 | 0.14, 0.14, 0.13 |
| Reno and `SO_SNDBUF` | 0.19, 0.17, 0.16 | 0.14, 0.15, 0.12 |
| Reno and our own loop | 0.17, 0.16, 0.16 | 0.13, 0.14, 0.13 |
| Reno and a thread | 0.22, 0.21, 0.19 | 0.07, 0.07, 0.07 |
| Reno, from memory | 0.30, 0.31, 0.22 | 0.24, 0.23, 0.17 |

We had guessed that BBR's pacing would stay on if the change came after `accept`. The cost is the same either way, so the choice can be made for each peer.

On the real cluster (`bench --downloads --phones 300 --senders 16`, 56 GB down and 9 GB up, load 81 to 98) the aggregators spent 47, 49 and 51 core-s
with BBR, and 38, 37 and 42 with CUBIC. Storage and etcd, which were not changed, also fell by about a fifth, so part of that gain may be a shorter round or a kinder machine.

## Choice

`loop.sendfile`, with Reno towards loopback peers only. **That helps a proxy on the same host, and our own benchmark. It does nothing for a real phone**, whose
link is better off with the system's choice.

- A fixed `SO_SNDBUF` turns off the kernel's tuning, is capped by `wmem_max`, and lets each stalled phone pin 8 MB of socket memory.
- Our own loop saves 0.03 core-s per GB, about a sixth. It needs a second descriptor for each download and goes behind the transport's back. It is the next thing to take if downloads must be cheaper.

## What this cannot show

On loopback, the sending that an acknowledgement sets off runs in the reader's process. That is why slow readers look cheaper for the server (0.16, with 0.41 on their side)
than fast ones. With a real network card that work is the server's. Neither a card nor TLS was measured here.

## One request, and a thread

A profile of the ten-minute round overturned "the bytes are the cost". While phones downloaded, `sendfile` was 23% of the aggregators' time and Python about half. At 250 requests a second every
request and every wake-up meets cold caches, and a request costs 0.3 ms [whatever its handler does](cost-of-a-request.md). A phone made 25 requests, and woke the loop three or four times in each.

| Way | 2,500 phones flat out with downloads, 2 aggregators | The ten-minute round, aggregators' core-s |
|---|---|---|
| Our own loop on the event loop (`experiments/socket_loops.py`), a request a layer | 139 core-s in 44 s | 377, at a load of 30 to 45 |
| **A bundle of all layers, and a blocking `sendfile` in a thread** | 150 core-s in 18 s | 283, at a load of 8 to 10 |

Single runs, and the quieter machine accounts for some of the ten-minute gain. Flat out the threads cost a little more, as they did in the table above, but the event loop is no longer the limit. A thread without the bundle was rejected by arithmetic: handing over 125,000 files costs about what their wake-ups do.

The bundle is a scratch file made from the layers' files, so nothing new is stored or signed, and each part still verifies itself. A client reads it once, as far as it goes, and fetches the rest by name.
Only the two newest versions have one, since otherwise any request could make a server fetch and write a whole model.

Reno is now chosen on the listening socket. The guess above was right after all: changing it on an open connection leaves BBR's pacing timer running.

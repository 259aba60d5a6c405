# Receiving a body, and naming it

**Problem.** A round's 150 GB of uploads should cost about 150 core-s in all. aiohttp makes a `bytes` of every read, which we then copy into a pooled buffer. The alternative takes
the connection away from aiohttp for the length of the body and has the kernel write into that buffer. It is more code, and the connection cannot be used again, so it had to earn its place.

Three alternating runs of each, on a 32-core virtual machine under other load.

| Reader | Loop | Receiving alone, core-s per GB | Real aggregators, core-s for a 9 GB round |
|---|---|---|---|
| **`recv_into` through a `BufferedProtocol`** | **asyncio** | 0.33, 0.31, 0.32 | 20.4, 26.1, 27.7 |
| The same | uvloop | 0.29, 0.30, 0.33 | 25.7, 27.5, 27.0 |
| aiohttp's stream | asyncio | 1.14, 1.26, 1.22 | 33.7, 32.5, 36.8 |
| The same | uvloop | 0.86, 0.89, 0.90 | 33.7, 32.5, 33.1 |

The first column of figures is `experiments/receive_paths.py`, at a load average of 63 to 74. The second is `experiments/aggregator_variants.py WAY bench --phones 300 --senders 16`, at 60 to 160, and
every round verified. So small a round is mostly fixed costs, the close and cold buffers, so read its differences: the stream adds about 1.1 core-s per GB, where the first column says 0.9.
An earlier pair, from a series that was broken off, gave 26.0 against 29.7.

The stream was given a 1 MiB read buffer. It was not given raised `malloc` thresholds, which in the prototype took it from 0.5 to 0.35 against 0.2 for a bare `recv_into`.

**uvloop gains nothing once the copy is gone**: with `SO_RCVLOWAT` the loop wakes about 15 times for a body. It also has no `loop.sendfile`. Our first run on it acknowledged no update, and ran once files were written from memory instead,
because even a round without downloads fetches the manifest. And [writing from memory](send-path.md) costs three times as much for slow readers.

## The digest

BLAKE3 costs 0.28 to 0.32 core-s per GB and XXH3-128 costs 0.036 to 0.043 (`experiments/fold_arithmetic.py speed`, load 85). BLAKE3 was as dear as receiving the body, and more than twice the norm and the fold together.
An update's digest only catches damage, and tells a phone's retry from its other bytes. It is never compared between phones, so a crafted collision misleads only its maker.

## Choice

`recv_into` on asyncio's own loop. XXH3-128 is the client's default, and BLAKE3 is still accepted. Version files keep BLAKE3, because phones trust them by name.

## Off the event loop

Flat out, each aggregator's event loop was 100% busy, and more than half of that was copying from sockets. So a process could take no more than about 2 GB/s, and the costs
that run by the clock (commits, the ledger) ran for 45 s. These are single rounds of 5,000 phones on 2 aggregators, at a load average of 20 to 40. Shares are of the aggregators' time, from `perf`.

| Reader | Round | Server core-s | In `futex`, which is the GIL |
|---|---|---|---|
| The event loop (3,000 phones, scaled) | 43 s | 146 | 6% |
| A thread for each upload, `poll` and `recv_into` in Python (`experiments/socket_loops.py`) | 24 s | 137 | 14% |
| **The same loop in C, which takes the GIL back twice a body** | 22 s | 132 | 6% |

The second and third rows also have folds in batches and the first cuts to the ledger's cost, so only their difference is the reader's alone.

- **A native event loop with its own threads** was the plan, and was not built. Bodies in memory are bounded by `memory_mb`, so a thread each is affordable, and a blocking loop is 20 lines.
  The event loop remains for TLS and for uploads past the 384th.
- **`MSG_WAITALL` in Python** would have needed no C. It was rejected on paper: with `SO_RCVLOWAT` it sleeps through a tail that is shorter than the mark, and without it a slow link wakes the thread for every packet.
- **Hashing each piece while it is in the cache** was expected to save a pass over memory. On an idle machine with AVX2, 3,000 phones cost 88.6 core-s with pieces of 16 MB, 92.6 with 4 MB, 91.5 with 2 MB, and 96.5 with 4 MB and a
  512 KB wake-up mark. We suppose that the GIL takes back what the cache gives. A body in a file was hashed on its way there too, until a review showed that a block lost by the scratch disk would then be folded unchecked.
- **Fewer threads do not make a byte cheaper.** On the same machine 18 senders cost 94.9 against 88.6 for 48, one aggregator 85.5 in 32 s against 19, and pinning everything to 12 cores 99.5.

A thread writes into memory that is lent again when its upload ends. So a cancelled upload shuts its socket down and waits for the thread before it lets go. A review found a second way for a thread to run late:
when the system refuses a new thread, Python's pool raises an error but keeps the work queued. That work is now cancelled, and the event loop reads the body.

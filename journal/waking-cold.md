# Waking cold: the event loop and the downloads

## The problem

A lean round should cost 0.55 of release 0.2.0's core-seconds. Of 535, the event loop took 117 and the download threads 104. A check-in that costs 70 µs flat out
cost 1.3 ms at 50 a second, because each one woke the loop with cold caches and walked through aiohttp's tasks and objects. And an aggregator refused most
check-ins on new TLS connections from 2,000 a second, where it should answer 5,000.

Two machines gave the figures. "Idle" is 32 Zen 3 vCPUs without AVX-512, running nothing else. "Busy" is a Zen 5 at a load of 40 to 90, where only runs side by side compare.

## The loop

| Step | Why |
|---|---|
| Check-ins, `latest` and `release` skip aiohttp (`http/quick_routes.py`) | httptools parses a request in 11 µs, and admission turns it away in 28. No task is made unless the ledger must be read. |
| Phones are heard every 200 ms (`support/wire/hearing.py`) | Ten requests share one warming of the caches. |
| PyJWT reads a token once | The key is chosen by the token's first part, which is the same for all of a key's tokens. The signature is most of what is left. |
| The door looks at its load once a second, not four times | Fewer timers. |

Together they took two loops from 8.2 and 9.3 core-s in 30 s of a paced round to 3.95 (busy, and not side by side). The prototypes had gained 42% from batches, 18% from the
parser and 12% from the token, each by itself. We did not separate them again. [A later entry](cost-of-waking.md) takes transfers off aiohttp too, and lengthens the batches.

**When to batch** was the hard part. A fixed tick would cap any caller that waits for each answer at five requests a second: the command line, tests, and a round flat out. A rule
on the rate of events cannot tell those from a crowd. But when phones are being turned away, the round has more than it needs, and a delay costs it nothing. So batches run while 8 to 400 a second are turned
away, and stop at once at 128 events. One caller in a loop gets five a second, which ends them. The price is up to 0.2 s on a receipt.

**Anything unusual goes to aiohttp**, for good, with its bytes untouched: a repeated header, `Expect`, a body that does not decode, a second request in the same read. So limits are written once. `latest` is on the
quick path only because one poll would otherwise hand over a proxy's kept connection, and all its later check-ins with it. Taking a connection back from aiohttp needs its private state.

## A flood on new connections

`layerfold bench storm slow --connections 2000 --flood 5000 --tls --aggregators 1 --model small --fast-phones 20`, idle:

| | Answered within 3 s, a second | The loop's µs for each |
|---|---|---|
| The quick path | 2,519 of 4,900 | about 300 |
| A handshake thread sends the answer, waits and closes (`Lane.answer`) | 4,475 of 4,995 | about 140 |
| It also reads the first record, and is not woken for each answer. Queues hold 4,096. | **4,947 of 4,947, and 4,991 of 4,991** | not measured |

The last row also changed the load, so its gain is not all the code's. Before, the flood began while the 2,000 uploads were opening, and now it waits for them. In it the loop had 13 core-s of work in the storm's 20 s, and the handshakes
needed three cores. Small uploads beside it got their receipts in a median of 0.70 s, against 0.54 before the storm, and the slowest took 1.3 s, against 1.0 and 1.5. That round was full, so every answer was a time to come back.

We had expected parsing and admission to be the cost. They were an eighth. The rest was system calls, freeing OpenSSL's state, and memory that another core had just written. A connection that is given back
is simply greeted again, so there is no new kind of waiting. In batches it stays with the loop, since waking a thread for each request would undo them.

## Downloads

`experiments/download_costs.py`: core-s a GB, with seven phones a second at a median of 70 Mbit/s. Idle, two runs each, in turns:

| | Core-s a GB |
|---|---|
| Release 0.2.0 | 0.730, 0.742 |
| One warm thread, and the model in huge pages | 0.692, 0.695 |
| Also prefetch the next record | 0.687, 0.695 |
| Or batches of 120 KiB, not 256 | 0.696, 0.738 |
| **Or a nap of 20 ms between passes** | **0.659, 0.667** |

That is a tenth, where a third was wanted. Prefetching and smaller batches had each seemed to gain 3% on the busy machine, and were noise. The nap in that row is unconditional. The one that ships is
skipped while any socket drains a third of its buffer within 30 ms, or a CDN's fetch would be held to a buffer a nap.

What is left is bytes, and no waking. On Zen 5: `send` 30% (the kernel allocates, zeroes and fills its pages, and runs TCP), copies 26% (OpenSSL copies each record out of main memory before it encrypts, and twice more through its memory BIO),
the cipher 20%, and interrupts 8%. The ways past these are closed to us:

| Way | Why not |
|---|---|
| A BIO of our own, which saves 9% | The bindings cannot make one without OpenSSL's private layout. |
| Sealing records ourselves, 7 to 10% | A record layer of our own, facing the internet. |
| `MSG_ZEROCOPY`, or splicing from a ring | On loopback the first only moves the copy to the reader. The second cannot tell when a page is free. |
| TLS in the kernel | These kernels lack it, so it could not be measured. |

[A later try](download-floor.md) measured the floor, and gained a little more. So downloads get much cheaper only by being smaller, or through a CDN. The bench gives `server_core_seconds_without_downloads` for that case.

## Fresh pages

A profile of the other threads showed a seventh of their time in page faults under the erasure coder: every commit's parity was a new array, too large for malloc to keep.
`pages.recycled_buffer` takes the pages back when the last view of them goes, so no caller has to know when a slow node has finished with its piece.

## The whole

`layerfold bench --paced --tls --lean --phones 1700 --set invite_s=122 --seed 1`, idle, verified, with a kill. These are two pairs, each run once, and the new side has all of this release's work up to then.

| Core-s | 0.2.0 | With the quick path and batches | 0.2.0 | Later |
|---|---|---|---|---|
| Event loops | | 23.4 | | 22.2 |
| Download threads | | 66.6 | | 46.7 |
| Upload and handshake threads | | 9.4 | | 8.0 |
| Aggregators' other threads | | 49.8 | | 45.7 |
| Aggregators | 162.5 | 149.2 | 169.5 | 122.7 |
| Storage nodes and etcd | 60.2 | 51.0 | 61.0 | 49.4 |
| **All** | **222.7** | **200.1 (0.90)** | **230.5** | **172.0 (0.75)** |
| Without download threads | | 133.5 | | 125.3 |
| GB down | 80.7 | 81.4 | 78.9 | 66.2 |
| The round, s | 182 | 188 | 182 | 212 |
| Receipt p99, s | 1.65 | 1.90 | 1.65 | 1.82 |

**0.55 was missed.** Of the 20 core-s that downloads lost between the pairs, 12 are fewer bytes, since admission invited fewer phones too late to count. The rest is the cost of a GB, from 0.82 to 0.71. The loop's profile is now flat. Of its time,
reading phones and turning them away is 43%, uploads' requests 16%, invitations 4%, downloads' requests 4%, and the ledger and commits most of the rest. Moving downloads' requests to the quick path would save about 1% of the round.

Flat out (`--lean --tls --phones 16000 --senders 900 --processes 14`, idle), four aggregators took 485 updates a second and six took 415, where 1,000 were wanted. With four, an update cost 3.7 ms on the loop, 4.3 in receiving, 0.8 in handshakes,
7.6 in the other threads, 3.5 in storage and 12 in the load generator. The loops were under half busy. More aggregators made each of those dearer, which points to the machine's memory or its host, and we did not find out which. [It was neither](flat-out.md).

# A lighter event loop

## The problem

Release 0.4.0's ten-minute round spent 56 of its 308 core-seconds in the aggregators' event loops, and 19 in uploads and handshakes. We wanted the loop at a third, one aggregator
twice as fast flat out, and a byte at 0.75 of Flower's cost. **All three were missed.** The loop came to about 0.73.

All figures are from four cores of a shared Zen 5 virtual machine at a load of 20 to 65, with a Python 3.11 that was built without profile guidance. It has no hardware counters. Only runs side by side compare.
*Small* is `--model small`, which has the real requests and a hundredth of the bytes. *Flat* is 5,000 phones on one aggregator with TLS.

## Where it went

A timer on the loop's own processor time sampled its Python stack, in a paced round of 800 phones at full size, with 100 check-ins a second.

| | % of the loop |
|---|---|
| A check-in's token: OpenSSL's Ed25519 12, and PyJWT and the claims 11 | 23 |
| Reading and parsing requests, and sending a check-in's answer | 17 |
| Admission | 11 |
| The ledger, beats and commits | about 20 |
| asyncio's own turns and timers | about 10 |
| Uploads, from the head to the receipt | 7 |
| Invitations, and downloads' requests | 3 |

We had planned to answer file requests in the native threads, from a table. But a phone asks for one bundle, not for 25 files, and those requests are about 1%.

## What each change gained

| Change | By itself |
|---|---|
| libsodium checks tokens and signs receipts. PyJWT judges a key's header once. | A token: 97 to 52 µs warm. The loop: 0.92 small and flat, and 0.83 small and paced, where the other round was 9% longer. |
| No protocol object for a plain request (below) | The loop: 0.88 small and flat. Half of that moved to the native threads, so the aggregator is 0.97. |
| `sharing.within` sets a timer only if the work waits, and `now_s` no longer asks for the loop, which was a `getpid` | The loop: 0.94 small and flat. The clock alone was 0.99. |
| A body under 128 KB is checked on the loop | The aggregator: 0.91 small and flat. The loop itself rose by an eighth, and the working threads fell to a third. |
| An update's usual header is compared a layer at a time (`protocol/usual_update.py`) | 64 tensors: 64 to 12 µs warm. The loop: 0.97 small and flat. |
| A paced round is heard in batches from two phones turned away a second, not eight | The loop: 0.84 and 0.87 at 30 check-ins a second. Handshake threads: the same. Nothing at 100. |
| A body's memory is prefetched while its record is decrypted | Upload threads: 0.93, 0.92, 0.98 and 0.93, flat at full size |

**Requests.** There were two ways to end one. Outside batches the link went back to a native thread, and in batches it stayed with the loop, which then needed a protocol, a watcher and a list of idle
connections. Now every link goes back. In batches the loop's own thread takes the lane's step, in C, and the link waits in a second poller, so still no thread wakes. `100 Continue` and a download's head
ride on the job that follows them, and a receipt leaves in one packet with the goodbye and the stream's end. One regular expression recognises a plain request, in 3.9 µs against 5.9 with httptools' callbacks.
A fuzzer requires that llhttp reads whatever it accepts in the same way.

Two things changed with that. A connection's second file now queues as a new download, where it kept the first one's rank. And nothing watches a connection while its answer is worked out, so one whose work was cancelled
stayed open until we closed it there.

**Two gains would have existed only in the benchmark.** The phone library sorted its header's keys, so no real phone would have matched the usual header. It now writes the layout's order. And the benchmark's 100 check-ins a second hid
that a real fleet's 30 hardly started the batches: the loop took 28.1 core-seconds for 12,600 check-ins, and 29.8 for 42,500.

## What did not pay

| Try | Result |
|---|---|
| uvloop | The loop: 0.97 flat and 0.95 paced. That is about 2 core-seconds a round, for a dependency whose timers have whole milliseconds. |
| Python's heap in huge pages, and its code too | 0.98 and 1.07 of a twin aggregator in the same round. We had blamed address translation for the cost of waking cold. |
| Receiving 80 KB a call, not 256 | Upload threads: 0.95 and 1.13 |
| Sealed files through a pipe of 1 MB, by `vmsplice`, or by `tee` from pipes that hold the model (`experiments/splice_ways.py`) | 0.177, 0.214 and 0.177 core-s a GB, against 0.182 for `sendfile`. A third of its samples are in handling each 4 KB page, and we expected `tee` to save those. |

Not built, by arithmetic: Ed25519 with a table for each maker's key would save 2 core-seconds for curve arithmetic of our own, and hashing a body in the upload threads about 1.5.

## The whole

The new side has all of this release's work so far, including quieter ledger calls and commits that store sums. Every round verified.

| `bench --paced --tls --lean --model small`, with a kill, side by side | Loops, core-s | Aggregators | Receipt p99, s |
|---|---|---|---|
| 5,000 phones, 100 check-ins a second | 41.2 to 29.8 | 55.5 to 42.1 | 1.71, 1.70 |
| The same at 30, before the batches' new threshold | 36.6 to 28.1 | 53.1 to 42.6 | 1.72, 1.69 |
| 1,400 phones at 30, with it, twice | 10.7 and 11.4 to 8.1 and 8.1 | 15.5 and 16.3 to 12.3 and 12.1 | 1.71, 1.71, 1.70, 1.62 |

The new loops include the checks of those small bodies. In the four rounds that measured the threshold, the p99 was 3.1 to 3.7 s on both sides. They shared a disk, and we did not find the cause.

| Flat at full size, in turns, with the phones on the same four cores | Updates a second | The loop, ms an update | Server core-s a GB |
|---|---|---|---|
| 0.4.0 | 236, 223, 214 | 1.81, 1.92, 2.07 | 2.22, 2.27, 2.42 |
| Now | 242, 240, 263 | 1.43, 1.33, 1.36 | 2.15, 2.10, 2.00 |
| Flower 1.42 with 300 phones, the best of four rounds | 133, 164, 163 | | 2.49, 2.15, 2.12 |

So a byte costs 0.86, 0.98 and 0.94 of Flower's best round, and 0.79, 0.84 and 0.79 of its median. The rates are those of four full cores, and do not show the interpreter's limit. The working threads rose
from 3.0 to 3.4 ms an update, which took back much of the loop's gain. A small update costs an aggregator 1.7 to 1.9 ms flat out.
One run of each storm gave 11,700 check-ins a core-second against 8,400, and 6,100 stale uploads against 4,800.

## What is left

The loop's profile is flat. Apart from the signature at 8%, no function is over about 3% flat out, and two thirds or more is the interpreter. A third of 0.4.0 would need admission, the upload's steps and the ledger's client out of Python.
Flat out at full size an aggregator's 7 ms an update are mostly bytes: 2 to receive and decrypt, and 3.4 to hash, measure, fold and commit. Downloads were not changed, and stay near [their floor](download-floor.md).

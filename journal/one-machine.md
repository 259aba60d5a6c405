# One machine's uploads a second: threads, processes or one loop

## The problem

One aggregator stopped at 200 to 300 full-size uploads a second however many cores it had. We wanted 3.5 times 0.6.0's rate from a machine of eight cores, with one command, and no more cost at the usual pace.
**That was missed: it takes 1.4 times.** One deciding loop shipped. Worker processes gave 1.7 times for half as much processor time again, and are not fit to ship. Free-threaded Python is unsafe.

`experiments/one_machine.py` plays one flat-out round with TLS on any interpreter and any number of workers, and every round here was verified. Rates include the close.

## The roofline

On Zen 3 vCPUs an aggregator took 9.4 ms of a core for an update: 3.3 to receive it, 3.7 in working threads with the close, 1.7 on the loop and 0.7 in handshakes.
So eight cores that never rest carry 850 a second, and one loop that never rests 580. Under the GIL the loop also waits while threads run Python.

## The three shapes

`--phones 12000 --senders 400 --processes 12 --aggregators 1 --aggregator-cores 8`, on 32 Zen 3 vCPUs with nothing else on them, once each. This was before the checks were batched by stage and before [our own TLS records](own-records.md).
The host's speed drifted. Handshakes are the same work in every row, so their time shows by how much.

| Shape | Python | Updates a second | Servers, core-s | Loops | Handshakes | etcd | Receipt p99, s |
|---|---|---|---|---|---|---|---|
| 0.6.0 | 3.11, without profile guidance | 183 | 192 | 35.3 | 13.0 | 9.2 | 7.7 |
| One loop | The same | 260 | 141 | 27.7 | 9.7 | 6.5 | 5.5 |
| | Debian's 3.11 | 288 | 142 | 24.8 | 9.6 | 6.7 | 4.2 |
| | 3.14 | 330 | 129 | 20.8 | 8.5 | 5.9 | 4.0 |
| | 3.15 | 290 | 143 | 24.2 | 9.9 | 6.8 | 4.6 |
| | 3.15 with its JIT | 340 | 122 | 20.4 | 8.1 | 5.6 | 3.9 |
| One loop, no GIL | 3.14t | 354 | 158 | 28.5 | 10.7 | 7.6 | 2.2 |
| Two workers | 3.14 | 389 | 169 | 31.1 | 11.3 | 13.0 | 3.9 |
| Three workers | 3.14 | 539 | 171 | 31.5 | 9.6 | 13.9 | 3.2 |

For each second of handshakes the loop took 2.86 s on plain 3.11, 2.58 on Debian's, 2.45 on 3.14, 2.44 on 3.15, 2.52 with the JIT and 2.66 without the GIL. So most of what we had put down to 3.14 is profile guidance.
The image takes 3.14. `install` keeps the distribution's Python, which is within about 5% of it and gets the distribution's security updates.

### Free-threaded Python corrupts our buffers

It was the favourite. Every library that the servers import declares itself safe without the GIL, and the loop was 84% busy where it had been 57%.

The audit began with what the GIL makes atomic in C, and ended at its first item. **CPython counts the views of a buffer with a plain `++`.** Two threads that slice one `memoryview` lose counts, and the buffer is then released under the views that are left.
`experiments/shared_views.py` shows it within a second on 3.14.7. It is [CPython's issue 155606](https://github.com/python/cpython/issues/155606), which was open and is reported of 3.15 too.

Every body, log and sum is a slice of one pool, and is sliced again by the loop and by threads. A recycled buffer goes back to the pool when it is released. So the fault can lend memory that a sum still uses, with no error.
Our rounds without the GIL all verified, which only shows that it is rare. We did not go on to ThreadSanitizer, since no finding in our own code could change the answer.

Our native modules do not declare themselves safe, so a free-threaded interpreter turns its GIL on when it imports one. **Do not mark them until that script passes.** Then `Link.is_busy` in `support/wire/` needs to be atomic, and the rest needs the audit.
The comparison above forced the GIL off with `PYTHON_GIL=0`.

### Workers are the fastest shape, and were not shipped

`experiments/worker_processes.py` forks workers behind one port. Each is a member, so every promise holds as it does between machines. But to the rest of the product they are separate servers with one address:

- A scrape or an operator's request reaches any one of them, so counters jump about.
- Each needs a peer port through the firewall, has its own sums and files in memory, and counts as a server in placement and in `status`.
- A cut upload resumes only if it meets the same worker.
- Each judges the link and each caller's share by itself.
- etcd's time doubled, because each worker reads for its own invitations. At the usual pace they would cost as much as more aggregators do, so they would have to come and go with the load.

We looked for a way to make them one member, and built none:

| Design | Why not |
|---|---|
| Workers read requests, bodies and signatures into shared memory, and one process decides | That moves 34 of the loop's 94 parts, and three round trips add about 8. So it gives 1.4 times (by the profile). |
| Check-ins in one process and uploads in another | An invitation waits for the same read of the ledger as the rest, so only 18% can move. |
| Each worker decides for its own phones, and one process claims, folds and commits | It would scale, since that part is a fifth. But the close's wait for bodies, admission's beats, the books and the memory plan must each be merged across processes. It is a rewrite of the code that the promises rest on. |

Several aggregators on one large machine, each with a port of its own, are the same processes without those faults. With many models, [placement](../docs/architecture.md#placement) then spreads them.

### One loop

| Change | By itself, on a shared Xeon |
|---|---|
| A layer is one view of its body, and not one for each tensor (`protocol/layer_values.py`) | Walking the tensors had been 2 to 3% of the loop. A logged layer is no longer copied to join them. |
| The bodies of one turn share a visit to a thread | No figure of its own. Threads still held 36% of the GIL's time, as before. |
| Bodies within 20 ms are parsed together, measured in one call and scaled together | Threads' share of the GIL fell to 23%, at 250 a second |
| Eight idle turns between two batches of queued requests | A body held its memory for 0.2 s, not 0.6, and the p99 fell from 1.44 to 1.19 s. The rate was the same, with a tenth-size model. |

**The second row was a wrong guess.** We blamed the cost of the visit. But each body's 4 MB emptied the caches, so the Python before and after it ran cold.

**The last row came from counting turns.** A confirmed call to the ledger takes about twenty turns of the loop. Each turn admitted 32 more requests, and so took 10 ms. The pool of bodies then caps the rate at its size over that wait.

## The whole

In turns on 32 Zen 3 vCPUs, with every run shown. 0.6.0 ran on Debian's 3.11, as `install` gives it. The new side ran on 3.14, and also has cheaper TLS, coding and calls to the ledger.
Its three turns waited 56, 126 and 35 s in all for the host's cores, and 0.6.0's 0, 9 and 21, so the new side is understated.

| `--phones 10000 --senders 400 --processes 12 --aggregators 1 --aggregator-cores 8` | Updates a second | Servers, core-s | Receipt p99, s | Close, s | Largest process, GB |
|---|---|---|---|---|---|
| 0.6.0 | 295, 266, 233 | 127, 126, 142 | 4.6, 4.7, 5.5 | 2.1, 2.1, 2.9 | 2.6 |
| **One loop** | 422, 336, 371 | 81, 98, 88 | 1.7, 2.1, 1.9 | 2.3, 3.7, 3.0 | 2.3 to 2.4 |
| Three workers | 489, 443, 432 | 128, 141, 145 | 3.1, 3.6, 3.3 | 3.3, 3.0, 3.7 | 1.6 each at most |

| `--phones 5000 --senders 200 --processes 8`, two aggregators | Updates a second | Servers, core-s | Receipt p99, s | Close, s | Largest process, GB |
|---|---|---|---|---|---|
| 0.6.0 | 389, 319, 264 | 76, 84, 98 | 4.1, 4.6, 5.7 | 1.9, 2.5, 3.0 | 2.1 |
| Now | 491, 283, 398 | 56, 81, 63 | 2.0, 3.9, 2.4 | 2.4, 3.7, 3.1 | 1.9 to 2.0 |

So flat out costs 0.75, where we wanted 0.6. The close and the storage nodes were slower than in 0.6.0: the nodes took 9.1, 11.7 and 10.0 core-s against 7.6, 8.4 and 9.4.
Flower 1.42 on eight cores of that machine took 48 and 51 such updates a second, at 6.9 and 6.4 core-s a GB, in one run. [It has taken 115](../docs/performance.md#flat-out) on another such host, so we claim no ratio from this.

Later, on a quiet host, with both releases on Python 3.11.7 and the first table's command. The new side is `44a942c4`. Flower ran after each of its rounds: `flower_round.py --tls --update-bytes 4240000 --phones 448 --rounds 2 --cores 8`.

| | Updates a second | Servers, core-s | Core-s a GB | Receipt p99, s | Close, s |
|---|---|---|---|---|---|
| 0.6.0 | 282, 299, 283 | 128, 115, 120 | 3.01, 2.74, 2.85 | 4.7, 3.8, 4.2 | 1.9, 2.1, 2.0 |
| Now | 381, 370, 394 | 87, 88, 84 | 2.07, 2.09, 2.01 | 1.9, 1.9, 1.9 | 1.9, 1.7, 1.7 |
| Flower 1.42, the better round of two | 48, 128, 145 | | 6.63, 3.13, 2.67 | | |

That is 1.35 times 0.6.0's rate, at 0.72 of its cost. By medians it is 3.0 times Flower's rate, where the aim was 8, and 0.66 of its cost a byte, where the aim was 0.65. Against Flower's best run it is 2.6 and 0.77.
A storage node's peak memory was 0.22 GB, against 0.12 in 0.6.0. An aggregator's was 2.3 against 2.6.

The loop took 16.3 s of a round of 26.3, in whose first seconds and close it has little to do. So it was about 70% busy while uploads flowed, and it shares the GIL with the threads. At 1.6 ms an update, one loop cannot pass 610 a second.

## The wall

**We did not find all of it.** In the last runs one loop was busy for under three fifths of the round, and the aggregator used under three of its eight cores. Three workers used about five.
We had expected the batched checks and the shorter waits to fill the loop. On the Xeon a full loop waited for the GIL under a tenth of the time, but without the GIL the Zen 3's loop had been 84% busy.
The next step is to split the loop's idle time on that machine into waits for the GIL and waits for work, and to try more senders. A full loop there would take about 650 a second.

The loop makes 1,600 calls of Python functions for an update, with its check-in. No function is over 3%, but for the token's signature at 7%. With `--model small` it took 1.13 ms on a Xeon whose host was quiet, and 1.5 to 1.8 on a busy one.
A rate of 1,000 needs 0.8 ms with the threads' share.

| Try | Result |
|---|---|
| Python's heap in huge pages | The loop: 0.89 and 0.93, for 0.2 GB more. An earlier try gave 0.98. Not taken. |
| Compiling 33 modules of the path with mypyc | The loop: 0.87, in two runs each with `--model small`. Three files needed changes. Six could not be compiled, and two of those showed it only at run time: a weak reference failed, and so did a `match` on a tuple. Tests and chaos patch these classes, so they could not test what shipped. Not taken. |
| Checking tokens and signing receipts on threads | At most 8% by the profile, and each call would hand the GIL over. Not built. |

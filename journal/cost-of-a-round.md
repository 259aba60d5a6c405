# Bringing down the cost of a round

## The problem

The [baseline](baseline.md) spent 303 to 349 core-seconds on 150 GB, about what Flower spends a GB, against a floor that
we had put at 75. Figures here are 5,000 phones flat out on an idle machine. Shares are from `perf` on a busy one.

| Step | What the profile showed | Change | Core-seconds after |
|---|---|---|---|
| 0 | | | 276 to 349 (4 aggregators, six runs) |
| 1 | etcd took 39 to 48 core-s: one read and one write a phone | Phones share reads, and claims share transactions | 269 to 288, etcd 28 |
| 2 | BLAKE3 was 27% of an aggregator, at 3.5 GB/s against XXH3's 19.5 | An update may be named by XXH3-128 | |
| 3 | When memory was all lent, fast uploads timed out into scratch files, which cost more and made the queue longer | Wait behind fast uploads, and spool only behind slow ones | 229 to 252 with 4 aggregators, 186 to 199 with 2 |
| 4 | 13% was in timers and wake-ups under `recv` | [No pacing on loopback](send-path.md), XXH3 for sums, longer spacing | 181 with 2, 198 with 3 (one run each) |
| 5 | 21% was the kernel zeroing pages | One mapping for all bodies | 159 to 170 with 2, against 264 to 288 for the baseline in alternation |

## Wrong guesses

- **More aggregators are not free.** Each commits up to a model's worth whatever its load, so four cost a quarter more
  than two. The cheapest fleet is the smallest that keeps up.
- **The buffer pool reused nothing when it mattered.** It kept whole buffers, and bodies range from 15 to 45 MB. Once it was
  full it unmapped small free buffers to map a large one, for ever. Step 4 gained less than it should have because the same
  commit enlarged the pool. A first-fit allocator over one mapping is no longer than the pool was.
- **The bound on a commit's list was thought out of reach.** int8 updates are a quarter of the size, so they came fast enough to
  fill it, and each refusal came after the body: 27 GB was sent to count 15. A received body now waits a moment for room.
- **Flower was faster than we first measured.** Its third round costs about 1.5 core-s a GB and its second 2.1 or more. We had
  set the goal against 2.5.
- **Step 1 alone barely moved the total**, which stayed within the noise of the baseline's best run.

## Is XXH3 safe here?

The digest has two jobs: to catch damage, and to tell a phone's retry from its other bytes. It is never compared between
phones, and no file that a phone trusts is named by it. A phone that crafts a collision gets its first body's receipt for
its second, and is still counted once. What is lost is that the receipt no longer proves which bytes were sent, so BLAKE3
stays allowed. That also lets a small client ship one hash.

## The second series

The ten-minute round cost 886 to 992 core-seconds on freshly started machines, and 661 on a warm one. We had guessed from the costs of its parts that scratch files, commits and downloads were the largest. They were
all there, but a profile showed what the guess had missed: **35% of an aggregator was Python, spent on waking up.** At the customer's pace each wake-up meets cold caches and costs several times what it does in a tight benchmark.
So most of what helped removed a wake-up, a request or a ledger call, and not a byte.

| What the profile showed | Change |
|---|---|
| 88% of uploaded bytes went through files, with a thread hand-over each megabyte | [Memory goes to the quickest uploads](slow-uploads.md#who-gets-the-memory), and one thread carries a body |
| 25 requests and about 100 wake-ups for each phone's download | [One bundle, sent by a thread](send-path.md#one-request-and-a-thread) |
| 21 ledger calls a second | [One transaction beats and reads, and claims wait for the commit](ledger-cost.md) |
| Each sum was copied once to freeze it and three times to send it | [A swap](fold-arithmetic.md#several-updates-in-a-pass), and [`vmsplice`](blob-transport.md) |
| Flat out, the event loop was 100% busy | [Threads read the sockets](receive-path.md#off-the-event-loop) |
| The close took 10 to 13 core-s | [Muon on eigenvalues, and plain int64 totals](cost-of-the-close.md) |

The commit interval also went from 1.2 to 1.5 s, which quicker commits allowed. The changes landed together, so they have no separate figures for the whole round. Together they took it to
434 to 471 core-seconds on fresh machines and 394 on the warm one, and the flat-out round from 159 to 170 in 45 s to 137 to 149 in 30 s.

Two mistakes showed only in whole rounds:

- **Claims were hurried whenever many bytes were waiting**, counting those whose claims had already left. Under load that was always, so claims stopped sharing transactions. etcd took 15 core-s and not 8.
  Only the unsent batch counts now.
- **We took a loaded machine for the slow case.** It ran the flat-out round in 22 s, and an idle one took 32. They were different processors. Only figures from one machine, taken in turns, compare.

## What is left

We did not reach 0.4 times Flower's cost a GB. That is about 80 core-seconds on the machine where a round takes 114. These are an aggregator's shares there:

| Part | Share |
|---|---|
| Receiving from sockets, three quarters of it the kernel's copy | 37% |
| Folding, hashing and measuring | 10%, 9%, 8% |
| Python, and passing the GIL | 16%, 6% |
| Writing cut uploads to fresh scratch files | 7% |

The copy and the three passes take 0.2 core-s a GB when each runs alone on one core, and about 0.4 in the server. We did not find out why: twelve copies of the test at once were only up to 60% slower, and
hashing smaller pieces from the cache gained nothing. What remains is each worth a few percent: keeping cut uploads in memory for a few seconds, and checking headers on the event loop, where the caches are warm. Neither was built.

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

## What is left

Copying from the socket is about a fifth of an aggregator's time, folding and measuring a sixth, Python a fifth, and
first touches of memory an eighth. The optimiser is about 10 core-seconds a round whatever the cohort. No single item is
large now. The next step would be to move the receive loop out of Python, and we did not try it.

The ten-minute round is much further from its goal, at 886 to 992 core-seconds against 500, and we have not profiled it. By the
costs of its parts, the largest should be slow uploads in scratch files, commits that each hold only a few updates, and downloads.
Its receipt p99 was 13.8 s with scratch files on the storage nodes' disk and 1.6 s with them in memory. Our reading is that
writing them back delays the commits' `fsync`, but the machine and `memory_mb` differed between those runs too.

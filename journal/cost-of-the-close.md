# Bringing down the cost of the close

## The problem

A Tallow close took 2.4 to 4.2 s against a target of 3, and that of a model ten times the size 31 s. Its cost does not fall
with the cohort, so it weighs more as uploads get cheaper. We put it at 20 core-seconds, half of them Muon's.

`benchmarks/close.py` measures it alone: it fills a paused round, resumes it and meters every server. **The guess was twice
too high.** The close cost 10 to 13 core-s, and Muon alone on a core 3.5. All figures here are from a 32-vCPU AMD EPYC
with one disk, at a load average of 10 to 75 from other work.

| Tallow, eight rounds each, in alternation | Before (`239ccd6`) | After |
|---|---|---|
| Seal to published, s | 1.6 to 2.0 | 1.0 to 1.1 |
| Resumed to published, s | 2.5 to 3.1 | 1.4 to 2.0 |
| Aggregators' core-s | 8.1 to 11.0 | 4.8 to 5.5 |
| All servers' core-s (aim 8) | 10.2 to 13.5 | 6.5 to 10.2, median 7.9 |
| An aggregator after four rounds, GB | 1.3 | 0.85 |

"After" includes a cheaper blob transport and faster polling near the close. The changes below alone, without the one heap,
gave 1.25 to 1.36 s and 7.7 to 8.1 core-s. The figure for all servers also catches the first moments of copying the new version to all nodes.

## Muon

Five Newton-Schulz steps take ten products of the wide matrix's size. `experiments/newton_schulz.py` has the other ways.
The error is the worst over 13 matrices, most of them low-rank or ill-conditioned, against the iteration in float64 and
relative to the step's length. The docs promise checkers 1e-3.

| Milliseconds | 392 × 392 | 392 × 1,600 | 416 × 5,000 | Worst error |
|---|---|---|---|---|
| On the matrix, as before | 14.7 | 47.5 | 154 | 1.7e-4 |
| All five on the Gram matrix | 20.6 | 29.0 | 51 | **3.8e-3** |
| The same, restarted after one | 19.1 | 34.9 | 74 | 8.7e-4 |
| Restarted after two | 19.2 | 32.1 | 75 | 3.6e-4 |
| On the Gram matrix's eigenvalues, with float32 products | 18.2 | 22.5 | 42 | 5.8e-4 |
| The same with the Gram matrix in float64 | 18.5 | 23.4 | 50 | 6.0e-4 |
| **That, and the last product in float64 below 32 directions** | 19.7 | 26.1 | 64 | 2.0e-5 |

We expected the restart to win, and added the eigendecomposition only to rule it out. It won because the iteration is just a
polynomial of each singular value, so one decomposition replaces all the small products. Square matrices lose 5 ms, which
did not seem worth a second algorithm. A Tallow layer's step went from 147 to 100 ms.

There are two sources of error, and mending only one showed nothing:

- Gains reach 485, so the last product's rounding matters when the step has few directions and is therefore short.
- A float32 Gram matrix loses the small singular values beside a dominant one. We first ran everything in float32 and
  redid only low-rank strips. That took 91 ms a layer, but erred by 5.9e-4 on a constant matrix plus noise. Redoing those too
  would have been fast on a benchmark's noise, and slower than before on any gradient with a dominant direction.

Learning is unchanged. The study's main run, trained afresh on three worlds, ends at 0.260, 0.253 and 0.273 against
0.261, 0.254 and 0.272. The worst maker is at 0.414 against 0.410.

## Totals

Every total was carried in two halves, because a few hundred updates of the largest weight can pass 2^64. Now each part's largest
value adds to a bound, and the high half appears only past 2^62. Four parts with their digest and mean take 24 ms against 45,
with the same bits (`experiments/split_total.py`).

## Memory

| Four rounds each | Aggregators' core-s | GB by round 4 |
|---|---|---|
| glibc's defaults | 5.3 to 6.0 | 1.49 |
| One heap, with high thresholds for mapping and trimming | 5.1 to 5.5 | 0.87 |
| Huge pages for all of `malloc` | 4.9 to 6.2 | 1.63 |
| **One heap** (under `perf`) | 5.2 to 6.7 | 0.81 |

We expected reuse to save seconds. Once the needless temporaries were gone it saved no more than the noise, so there is no
pool of buffers. What the trial did show is that every worker thread's heap kept its last layer's buffers, round after
round. The aggregator now asks glibc for one heap. Files are joined by NumPy, which uses huge pages and frees the GIL,
where `bytes.join` does neither.

## Waiting

A layer used to hold one of six places through its transfers too. Now twelve layers are under way, of which six may compute.
Each fetches two parts at a time, and its old weights and state together. The 1.2 s from the goal to the seal was all polling.
Nothing spins: the command sets one BLAS thread, and the servers' profile shows no BLAS pool.

## Ten times the size

A layer in hand now takes up to about 30 bytes a value instead of 50, so four fit where two did. One first round each:

| `benchmarks/close.py large 1` | Before | After |
|---|---|---|
| On the disk: seconds, and aggregators' core-s | 36.2, 75 | 11.6, 42 |
| With the nodes' files in memory | 18.3, 69 | 5.9, 36 |

The disk now sets the time: the close syncs up to 13.5 GB. In `layerfold bench --phones 100 --model large --senders 8`, with
other work on that disk, it took 22 and 24 s, and in one of those runs etcd twice failed to answer in time. The peak of 4.75 GB
is not the close's. It is the open round's two buffers for each sum, which are freed at the seal. The close holds 2.1 to 3.5 GB.

No aggregator was fenced in those two runs, but reading the code found two ways for a long close to hurt itself.
`tests/simulation/test_long_close.py` forces each.

- The leader redid the others' layers after 5 s without a result, and one large layer takes about that long. Its patience now
  grows with the largest layer left, to 23 s here. A dead reducer is still fenced in 2.5 s. A disk that stalls for longer than the
  patience can still make the leader redo layers, which wastes work and changes no result.
- A reducer gave up, and fenced itself, if its tries kept failing for 15 s, even when each try finished some layers. A try now
  counts as failed only if it finished none.

## What is left

Muon is about 2.4 of the aggregators' 5 core-s. Zeroing pages, BLAKE3 and passing the GIL between threads are about 0.3 each.
Storing fewer bytes, such as momentum in 16 bits, would shorten the large close, but changes the step, and we did not try it.

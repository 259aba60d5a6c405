# Copies, erasure codes or merged sums

**Problem.** Each commit goes to three of five storage nodes, so every node takes 60% of all commit bytes. More aggregators mean more sums, each holding fewer updates. At some size, storage sets the wait for a receipt.
`experiments/commit_layouts.py` has the data path of two ways round that, against real storage nodes. It has no ledger, fencing or repair.

- **Coded.** Reed-Solomon makes five fragments of a sum, and any three rebuild it. The script checks all ten choices.
- **Merged.** In each group of four aggregators, three pass what they have added to the fourth, which commits for all.

## What a code must wait for

"Any majority of fragments rebuilds the sum" suggests that a majority's answers are enough. They are not. If three nodes hold fragments and two of those are lost, one fragment is left. To survive the loss of any `f` nodes with
`w` answers, the sum must be rebuilt from `w - f` fragments:

| Answers awaited, of 5 | Fragments that rebuild | Bytes stored a byte | Slow or dead nodes that a commit can ignore |
|---|---|---|---|
| 5 | 3 | 1.67 | 0 |
| 4 | 2 | 2 | 1 |
| 3 | 1, which is copying | 3 | 2 |

So the full saving makes every receipt wait for the slowest node. With a node down, the aggregator must encode again another way, and so copies have to stay as the last resort. Only the first row was built.

## Bytes

MB/s into each of five storage nodes, with the skewed population and a commit every 1.5 s. These are counted from 200 drawn intervals, not sent. In brackets is what each merging aggregator receives.

| Aggregators | 8.3 uploads a second: copies | Coded | Merged | 83 a second: copies | Coded | Merged | Both |
|---|---|---|---|---|---|---|---|
| 2 | 64 | 36 | 42 (53) | 122 | 68 | 67 (101) | 37 |
| 4 | 89 | 50 | 41 (112) | 212 | 118 | 67 (265) | 37 |
| 8 | 113 | 63 | 65 (71) | 358 | 199 | 122 (224) | 68 |
| 16 | 127 | 70 | 91 (41) | 564 | 313 | 213 (176) | 118 |
| 32 | 133 | 74 | 110 (21) | 820 | 456 | 356 (128) | 198 |
| Copying each upload | 149 | | | 1,494 | | | |

Spare aggregators are not free: 32 of them at the customer's pace lose nearly all that sums gained.

## Core-seconds

Aggregators and storage nodes together, for one commit by every aggregator at 83 uploads a second. One process plays the aggregators in turn. Three alternating runs on a 32-core virtual machine, at a load average of 56 to 84.

| Aggregators | Copies | Coded | Merged |
|---|---|---|---|
| 2 | 1.31, 1.27, 1.13 | 0.78, 0.84, 0.85 | 0.78, 0.86, 0.83 |
| 4 | 2.18, 1.91, 2.33 | 1.55, 1.30, 1.68 | 1.20, 1.18, 1.24 |
| 8 | 3.52, 3.41, 3.27 | 2.58, 2.50, 2.58 | 2.11, 1.98, 2.06 |
| 16 | 5.71, 5.62, 5.63 | 3.75, 4.06, 3.83 | 3.64, 3.51, 3.51 |
| 32 | 8.11, 8.06, 8.09 | 5.84, 6.41, 6.85 | 5.88, 5.31, 5.06 |

We expected both to trade processor time for bytes, and to lose on a small cluster. **Both are cheaper at every size**: coding by 21 to 33%, and merging by 33 to 44%. Parity costs less than the sends that it saves, and a hop to a neighbour
costs less than three writes to disk. An earlier series, when sums were named by BLAKE3, had the same order: 19 to 27% and 34 to 54%. Merging is flattered a little, since it adds 32-bit parts without aligning their scales or checking for overflow. Waits were not measured.

## Choice

Copies, although they lose on cost. Commits are about 60% of [what uploads cost at the customer's pace](sums-or-copies.md), so we estimate that either would save 15 to 20% of that. Against it:

- A code gives up routing round a slow node, which is what keeps the slowest receipts quick. A blob would no longer be whole on any one disk, so repair, refill and export would all have to decode.
- Merging ties four aggregators' fates together. One commit must be guarded by all their fences, a death stalls all their phones, and there is one more hop before every receipt. That is new protocol in the part that must never count twice.

Either starts to pay when the copies column passes what a node's link or disk can take:

| A storage node takes | Copies last until | Then |
|---|---|---|
| 125 MB/s (1 Gbit/s) | 8 aggregators at the customer's pace, and 2 at ten times that | Coding covers 32 at the customer's pace. At ten times, only both together reach 16, and a merging aggregator needs a faster link. |
| 500 MB/s | Any size at the customer's pace, and 8 aggregators at ten times | Either covers 32. |
| 1,250 MB/s (10 Gbit/s) | Past 32 aggregators at ten times | |

Past that point commits grow longer and each holds more updates, so the wait suffers before throughput does. First raise `commit_interval_s`, or use fewer and larger aggregators. Of the two, build merging first: it saves more
on a busy cluster, and leaves the storage nodes and their guarantees as they are.

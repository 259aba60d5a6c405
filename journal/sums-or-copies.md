# Making sums durable, not uploads

## The problem

A receipt must survive the loss of a minority of storage nodes. Copying each upload to three of five is 450 GB of
writes a round.

## The prototype

One aggregator, skewed layers, majority copies with fsync, and no ledger, hashing or TLS. Acknowledged MB/s, three
alternating runs:

| Set-up | Copy each upload | Commit running sums |
|---|---|---|
| One machine, 5 storage processes | 525, 448, 495 | 1,175, 1,148, 1,433 |
| Its p99 wait, and bytes copied a byte | 2.1 s, 3.0 | 1.2 s, 0.5 |
| Separate machines, a 664 MB/s link | 127, 128, 167 | 505, 634, 576 |
| Separate machines, a 170 MB/s link | 107, 110, 102 | 137, 118, 140 |

The surprise was that at the customer's pace, 8.3 uploads a second, the two cost the same if a commit starts as soon as
the last one ends: each commit then holds one upload. Sums win only by waiting. So the commit interval is a real setting,
and not a detail.

## Choice

Sums. They also mean that nobody replays anything after a crash, that disk use does not grow with the cohort, and that
no archive of single phones' updates builds up.

# Checks that need separate machines

**Problem.** Two things cannot be seen on loopback. A killed process keeps its page cache, so `fsync` is never tested. And
loopback has no limit on a link, so the design's known limit (every commit converges on a few storage nodes) never shows.

**What could be had.** Three requests for machines (17, 8 and 8) were refused for lack of capacity. The fourth, for five of one
core, came late and went to the fault checks. Scaling was measured between network namespaces instead. The current figures are
in [scaling](../docs/scaling.md).

## A scale model of the links

32 aggregators at 1 Gbit/s are 4 GB/s in and as much out, more than one busy machine can move. So both the model and the links
are a tenth of the size, which keeps every transfer's time, and every timer's meaning. A hundredth was rejected on paper: the
ledger's traffic and the cost of each phone do not shrink, and would have been the whole result.

The model is wrong in known ways. A blob batch (16 MB), socket buffers and the memory budget are not scaled, and each flatters
the servers. Ledger traffic weighs ten times too much, and the machine's cores were oversubscribed three or four times.

## Two ways in which slowness made more load

Both are harmless on loopback, and both appeared with default settings at 32 aggregators and equal links, where one commit from
every aggregator takes up to 28 s. Every run still verified. These had 2,400 phones, 256 senders and `memory_mb=102`:

| Code | Sent for 7.1 GB counted | Close | Round |
|---|---|---|---|
| As it was | 16.1 GB | 22.5 s | 160 s |
| A look-up reads the claim | 8.4 GB | 27.0 s | 167 s |
| And a more patient leader | 7.9 GB | 13.6 s | 128 s |

1. **Phones sent their bodies again.** After 30 s without a commit a phone is told `in_progress`. After a few of those it asks
   another server, which knew only of receipts and said `not_received`. The phone sent everything, lost the claim, and went round
   again. A look-up now reads the phone's claim, and says `in_progress` while another live server holds it. That costs one ledger
   read for each look-up that finds nothing. Keeping the client on its server was the alternative, but it would bind only our client, and
   would not help a duplicate that began elsewhere. The guess that the resends were what slowed the round was wrong: the round
   was no shorter without them.
2. **The leader redid layers that were only slow.** Five seconds after the seal it took every unfinished layer, and pulled 32 sums
   for each through its one link. Its patience now restarts with each result, and grows with the number of reducers, because with
   more reducers than layers all results come late and together. A dead reducer is still replaced as soon as it is fenced.

`tests/simulation/test_slow_storage.py` holds both.

## What still limits it

With equal links the storage nodes' ceiling is reached between 4 and 8 aggregators. Batches then grow, as designed, and uploads
keep flowing at 90% of linear. The cost is the wait: p99 of 24, 57 and 122 s at 8, 16 and 32.

- Commit intervals of 30 s at 32 aggregators cut commits from 26% to 17% of the bytes, p99 from 122 to 80 s, and the round by a
  third. They would be a bad default for 2 aggregators, and the interval does not yet follow the size of the fleet.
- Storage links ten times as fast gave p50 11 s and a close of 3.7 s. Hardware is the advice for now. Erasure-coded or merged sums
  were not tried here.
- An aggregator retires when a commit that has outlasted `give_up_s` needs a second try, even if it was making progress. One of 16
  and two of 32 rejoined. It is safe, and costs their open uploads. The one run with only `give_up_s=60` had not finished
  after 330 s, twice the default's time, and was stopped. It may be a stall, in the servers or the load. A repeat was cut off at
  135 s, too early to tell.
- With memory scaled down too, and half the senders, uploads fell to 116 MB/s of 384. A body keeps its buffer until its claim is
  written, and ledger reads took 0.3 s over the full links, so that is the likely cause. It was not isolated.

## Power loss and destroyed machines

Two runs of `layerfold chaos --cluster`, each made once, found no violation and no stall: six power cuts and three partitions,
and then every storage node destroyed in turn. An empty replacement was ready in 15 s and in 5 s. The third could not be had, so
that run ended on the two replacements alone. Each held 2,265 version files, with the first run's among them.

Nobody removed an `fsync` to see this check fail, so how sensitive it is remains unknown. The model was tiny, and the cuts cannot
show a missing sync of a folder.

The code was at 7a544fb for these runs, the scaling tables and the 50,000 phones. The storms ran at 7a544fb (slow) and a36d112
(check-ins). The three rows above ran at 272afd7, at 3826cbb with the first fix, and at a36d112.

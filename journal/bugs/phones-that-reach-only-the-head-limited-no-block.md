# Phones that reach only the head limited no block

**Found by.** A model testing the learning rule on real servers.

**How it showed.** A third of the phones could train only the head, and their users preferred other words. The top block's rate climbed to its most. Losses stalled at 2.65 for those phones and 2.42 for the others.

**Cause.** Each block's reach was a share of the top block's, and its limit a share of the fastest block's rate. So phones that reach no block cancelled out.

**Fix.** With `t` for the top block's own freedom, no block's rate passes `t / (1 - t)` times its first rate, and `status` says so. The losses now end at 2.35 and 2.28, and go on falling. If those phones reach the top block too, they end at 2.24 and 2.22. No weighting can close that gap, since the blocks never see those phones' text.

**Test.** `test_phones_that_reach_only_the_head_limit_every_block_and_status_says_so` in `tests/learning/test_unequal_makers.py`.

**Cost.** Where such phones' text is like the others', the blocks are slower than they need be. With a tenth of the phones they stay at about their first rate.

**Tries.** Other multiples of that limit, on the grid's fleet and three seeds. We did not let it fade as a lower block's does, or a tenth of the phones would in time stop every block.

| Multiple | Loss | Worst rise |
|---|---|---|
| 0.3 | 2.440, 2.171, 2.351 | 0 |
| **1** | 2.371, 2.084, 2.319 | 0 |
| 3 | 2.381, 2.076, 2.348 | 0.030 |
| 8 | 2.408, 2.093, 2.365 | 0.076 |
| No limit | 2.547, 2.219, 2.603 | 0.119 |

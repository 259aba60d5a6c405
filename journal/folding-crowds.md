# What the working threads do for an update

## The problem

Flat out, an aggregator's working threads took 5.5 ms an update, of which the close was 1.4. Squeezing and unsqueezing [own sums](own-sums.md) was 0.95 of it, the fold 0.8, and hashing and measuring 0.9.
Figures are from a shared Xeon (Emerald Rapids), on which one core reads about 10 GB/s. `experiments/fold_costs.py` gives those in ms an update, each the best of three.

## Own sums in a crowd

A commit of 400 updates comes in eight folds, and each unsqueezed and squeezed every layer's own sum.

| Folds of | The running sums alone | Own sums, refolded | **Own sums, from the growth** |
|---|---|---|---|
| 25 | 0.83, 0.93 | 2.59, 2.76 | 1.11, 1.11 |
| 50 | 0.73, 0.86 | 1.68, 2.15 | 0.93, 1.16 |
| 100 | 0.80, 0.99 | 1.31, 1.68 | 1.27, 0.97 |

A layer that had three folds or more in the last commit now squeezes its running sum once, as the commit begins. Its own sum is the running sum at the end, less that. The log has the same bytes as before.
An update that does not fit the running sum as it is ends this, and the old way goes on from there. A server that is short of memory keeps to the old way.
In a whole round the threads fell from 27.9 to 23.3 core-s.

**Storing the running sums in a crowd** is the first column, and a prototype did it. But a running sum of N updates has half of log2(N/n) more bits than an own sum of n. That is 40% more bytes in a large round, on links that a dark site has already filled,
and a byte costs more to store than this saves. It was not built.

## Larger folds gain nothing

We expected folds of 100 to halve the passes over the sums. The table shows no gain beyond 50, where the arithmetic takes as long as the memory. In a round, with folds that waited for a quarter of the transfers' memory
(`experiments/gathered_folds.patch`), the fold took 3.98 core-s against 3.92.

## One read for the hash and the norm

| | Apart | Together |
|---|---|---|
| Hash each tensor, then measure it | 0.82 | 0.78 |
| **Measure each tensor, then hash it** | 1.01 | **0.62** |

The order is the whole gain. Measuring has enough arithmetic to hide the read, and hashing then finds the bytes cached. The hash is the xxhash package's own, called through its address.
A body is thus parsed before its hash is known. Anyone can make a hash, so the parser meets nothing new. A body that fails in any way is judged again with the hash first, since other refusals are final.

## At the usual pace

A commit has about seven updates, so nearly every layer's sum passes through memory for one or two. That is 0.75 ms a layer, and is at the speed of the memory.
Fetching the running sum ahead while the last chunk is squeezed took an own sum of three from 2.4 ms to 1.7 and 1.8, and a checkpoint's squeeze from 1.5 to 1.0 and 1.25.

`bench --paced --cdn --lean --tls`, side by side on five cores of a machine at a load of 40 to 100, once, on Python 3.11. The new side also has cheaper coding, TLS and closes.

| | Working threads, core-s | All servers | Receipt p99, s | Close, s | An aggregator's peak, GB |
|---|---|---|---|---|---|
| 0.6.0 | 57.5 | 144 | 1.89 | 4.7 | 1.36 |
| Now | 40.9 | 116 | 1.82 | 5.6 | 1.24 |

That is 0.71, where the floor is 0.4. That floor folds 32 updates to a pass, which commits 1.5 s apart cannot. In a profile before the last change, an update's 9.5 ms were 3.4 to measure, fold and squeeze, and most of the rest to seal, code and send its log.

Two ideas were worked out and not built:

| Idea | Estimate |
|---|---|
| Keep copies of a layer's bodies until six can be folded together | 0.4 ms an update, for 150 MB more memory, and sums that a close must first bring up to date |
| A table of rounded values for each scale, and 16-bit lanes | The arithmetic falls from 11 instructions a group to 3, but the memory then allows only 0.15 ms less |

# A commit stores the sum of its own updates

## The problem

A commit stored its bodies, or else the running sums of all that it touched ([the log](commit-log.md)). At the customer's pace that was 1.07 bytes for each one uploaded. Every such byte is sealed, hashed
three times, coded, sent, and hashed and written again by the nodes: over half of the working threads' time, and most of the nodes'. With a site down, the same bytes go to fewer links.

## Each change alone

Real processes with TLS and the 45M model, once each, on four cores of a busy machine. Every total was recomputed and matched. Bytes committed for each one uploaded, checkpoints included, and the nodes' core-seconds with the close's files:

| | Two aggregators, 10 updates a second | One aggregator, up to 55 a second, a node of three down |
|---|---|---|
| Release 0.4.0 | 1.07, 5.4 | 0.58, 6.9 (it reached only 44 a second) |
| [The grid](one-grid.md) alone | 1.04, 4.8 | 0.35, 4.7 |
| Own sums alone | 0.97, 6.0 | 0.33, 4.9 |
| **Both** | **0.71**, 4.9 | **0.23**, 3.8 |

Commits were 1.5 s apart, and receipts' p99 was 1.7 to 2.2 s in all eight. These are first rounds of generated updates, which all weigh alike. Real gradients with uneven weights take one to two bits more, of about twelve.
In a paced round of 1,000 phones, in its steady part, the working threads fell from 0.13 to 0.10 of a core, and the nodes' whole time from 14.0 to 9.5 core-s.

## The choices inside it

**By layer.** A prototype summed every layer. But a usual commit has six updates, most of its layers have one, and a sum of one is twice its body. So a log's record is now one layer, and each layer takes whichever is smaller.
A sum wins from three lean updates up. Its size is estimated from the norms, before any value is read.

**Deciding before the commit's size is known.** A body's buffer is free once it is folded. Claims wait for the commit, so there is nearly always one batch and the choice is exact. With several, a layer's bodies are logged until they would
have paid for a sum, and later ones go into that. At worst that is twice the best. Guessing from the last commit would lose on every quiet layer that had been lucky once.

**The second sum is never whole in memory.** The kernel folds 8,192 values into the cache, adds them to the running sum, and squeezes them straight away. A later batch unsqueezes as it goes.
So a draft holds about 1.5 bytes a value and not 4, and each update is read once. `experiments/own_sum_kernel.py`, in milliseconds a layer:

| Updates | 3 | 8 | 32 |
|---|---|---|---|
| The running sum alone | 0.7 | 1.1 to 1.3 | 4.9 to 6.3 |
| **Both in one pass** | 1.6 to 1.8 | 2.4 to 2.9 | 6.3 to 6.9 |
| Each by itself, then squeezed | 2.0 to 2.3 | 3.5 to 4.0 | 11 to 12.5 |

We expected more from a loop without branches for each width, and from fetching the running sum ahead in smaller chunks. Neither showed above the noise, and both were taken out.

**An own sum that would overflow is given up**, and the commit stores the running sums, as it does when its log has grown larger than they are. That takes updates some 2^15 apart in size. It costs what every busy commit used to cost.

**Private rounds** use own sums too, with as many bits as their bound has. That depends only on how many updates there were.

# The limits of 0.8.0 on separate machines

## The questions

One machine has left two questions. With 40 ms between its processes it needs a core for each 10 phones a second, phones included, so its 32 cores end near the rate that [a dozen servers](full-size-across-sites.md#a-dozen-servers) already carried. It has neither the 11 Gbit/s of full-size uploads, nor a disk for each node.

1. **At what load do a dozen servers break, and how?** Nine aggregators and three storage nodes stand in three sites, of which one is dark. They serve 32 models with updates a tenth the size, and an aggregator is killed at a crest. The last release carried 333 phones a second, and the aim is twice that, with 99% of receipts in 3 s. We step the rate past the break, see what gives first, and see whether the next round recovers.
2. **Does the code as it ships count all of 200,000 full-size uploads in ten minutes,** over 32 models with a site dark, and with a p99 of 12 s or less? The last release [counted 147,091](full-size-across-sites.md#full-size-again), since its nodes kept too much room. [That rule has changed](room-for-versions.md#the-rule-turned-round-in-080), and the bench's versions are now whitened.

The smallest clusters are those of the last release's runs, with the dark site's servers on one machine. Before the first, three machines measure whether packets of 1,500 bytes can carry it, and how much disk a node has for the second.

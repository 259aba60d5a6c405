# Slow closes let in more closes

Found by a model playing 32 full-size models on separate machines, where the slowest close took 58 s. The causes were found by reading the code, since that run's logs were not kept.

## How it showed

The cluster's queue had room for three full-size closes. Yet half of the 32 took over 31 s, and one of 4.5 million values stored for 18.

## The causes

1. **A close that had finished no layer for 10 s was taken for stuck, and lost its room.** Those 10 s began with its leave to close. So they had to hold its last commits, its seal, its steps, and the way of twelve layers at once to every node. On full links a sound close missed that, which let in the next, which made both slower.
2. **One unanswered question was leave to close.** A round that waits asks twice a second, over a connection that full links and loops can break.
3. **The room was 1.9 GB a node,** chosen for nodes that take 290 MB/s. While they also send, [the slowest take about 100](../versions-across-sites.md).

## The fix

A close tells the queue each second that it is waiting for the nodes, and keeps its room for up to a minute. One that waits for anything else still loses it after 10 s, so a stuck model delays no other for longer than before.
Silence within 5 s of a refusal is a refusal. The room is half as large.

`tests/aggregator/test_cluster_turns.py` and `tests/simulation/test_far_closes.py` have a test for each. [The round on separate machines](../full-size-across-sites.md) has the figures.

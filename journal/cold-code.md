# A loop's time goes on cold code, not on its count of calls

## The problem

With many phones the event loops are over half of the cost. An update with its check-in makes 1,420 calls of Python functions, and the plan was to make far fewer.

**That was a wrong guess.** uvloop takes about 200 of those calls away, and gained nothing. In one round of four aggregators, two with it and two without, a loop took 10.7 and 11.4 times as long as its signature checks, on either side.
Those calls are tiny and always cached, and so are the next most frequent: the clock, and properties of the book. The time is in the thousand or so that run once for a request, and find nothing of theirs in the processor.

So what pays is to miss less.

## The instrument

Aggregators of one round differ by 5% with no change at all, which hid gains of that size. So each change was switched on and off inside every process, each 1.5 or 3 s, with half of them on at any time.
`experiments/switched_in_a_round.py` does that. The load was `bench --models 1 --phones 80000`, on four cores of a virtual Xeon that others were loading. Each row is one round, with its halves in brackets.

| Change | Loops | Handshake threads | |
|---|---|---|---|
| The heaps in huge pages | 0.94 (0.96, 0.92) | 0.98 | Taken |
| A batch's first turn takes 128 requests of each kind, not 16 | 0.95 (0.94, 0.96) | 0.97 | Taken |
| The small bodies of one turn are checked together | 0.97 (0.96, 0.98) | 1.00 | Taken. That round had 110,000 phones, and was short of cores. |
| A turn's answers are sent together | 0.98 (0.99, 0.97) | 0.98 | Not taken |

The last three do not touch the handshake threads, so that column shows their error: up to 3%. A comparison of whole aggregators gave 0.93 for huge pages in one round, and 1.04 in another.

## Huge pages

In a virtual machine a miss in the processor's table of addresses walks two sets of page tables. [An earlier try](one-machine.md#the-wall) put the whole heap in huge pages, and was dropped because that took 0.2 GB more.

`support/huge_heap.py` asks Linux to collapse only those stretches of 2 MB that are seven eighths in memory already. A process that had imported the aggregator grew by 0.4 MB, for 28 MB in huge pages, and a look takes 6 ms.
It looks once a minute, and only after the process has taken new pages. etcd is left alone, since doing this to another process needs a privilege.

`experiments/idle_cluster.py`, three clusters side by side. Core-s in ten minutes, as means of seven spells of 30 s:

| | All | Aggregators | Nodes | etcd |
|---|---|---|---|---|
| 0.6.0 | 19.4 | 1.8 | 5.4 | 12.3 |
| Before | 16.7 | 1.3 | 3.4 | 12.0 |
| With huge pages | 16.3 | 1.2 | 3.1 | 11.9 |

That is 0.84, and etcd alone is still 0.61.

## Not taken

| Try | Result |
|---|---|
| No fast bins in `malloc`, and a cache of 1,000 blocks for each thread | A handshake took 521 and 517 µs, against 535 and 529. The cache can be set only before the process starts. |
| The interpreter's and OpenSSL's code in huge pages | Not built. It must be copied to writable memory and mapped over itself, which a hardened service may not do. |

## The customer's round

`layerfold bench --paced --tls --lean --processes 2` at `ee54ea0d`, side by side with 0.6.0 on the same four cores. Each row is one round, and all were verified.
Its phones share their connections for check-ins, and download on others, so it gains nothing from [kept connections](one-connection-a-turn.md).

| Core-s | All | Downloads | Loops | Uploads and handshakes | Working threads | Nodes | etcd | Receipt p99, s | Close, s |
|---|---|---|---|---|---|---|---|---|---|
| 0.6.0 | 343 | 149 | 47 | 21 | 72 | 32 | 22 | 3.0 | 8.0 |
| Now | 231 | 79 | 41 | 17 | 52 | 23 | 20 | 2.9 | 8.0 |
| 0.6.0, `--cdn` | 162 | | 38 | 15 | 63 | 27 | 19 | 1.8 | 4.5 |
| Now, `--cdn` | 128 | | 32 | 12 | 46 | 20 | 18 | 1.7 | 4.5 |

That is 0.67 and 0.79, where the aim was 0.6. A little earlier, `--sealed-files` took 162 beside the default's 211, with downloads at 22 against 70.

## The wall

In a paced round of 1,700 full-size updates, by `perf`, downloads are half of an aggregator: a third of that is the cipher, and a quarter the kernel clearing a socket's pages. No other function is over 6%.
In a flat-out round an update takes 9.6 ms on this Xeon: 1.9 on the loop, 1.4 to receive, 0.6 in its handshake, 2.6 to measure, hash, fold and commit, 1.1 for its share of the close, and 2.0 in storage.
Measuring runs at the speed of memory, and the fold at half of it. So 0.6 of 0.6.0 is not within reach of any one change that we could find.

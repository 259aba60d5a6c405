# Building the chaos tool

## The problem

A crash test that passes says little. The fault may not have fired, the load may not have been at the step that matters,
and the check may share the servers' mistake. The tool has to close each of those gaps, and be cheap enough for 50 seeds.

## Where faults go in

Hooks in the servers would be code that ships and must never run. Instead, nodes start under a module that wraps what
they stand on: the ledger's `write`, the blobs' `put`, the disk's `write` and `time.time`. Every transaction has a label,
so "crash after the seal" needs nothing from the aggregator.

Nobody outside knows which aggregator will seal next. So a trap is a file in a folder that all nodes see, and a node
takes it by renaming it. The rename picks exactly one node, and the new name is the proof that the fault fired.

## Partitions

| Option | Outcome |
|---|---|
| A TCP proxy before each port | Not built. etcd advertises its own peer addresses, and a proxy cannot tell who is calling on loopback. |
| A network namespace for each node, and `blackhole` rules in the router | Works, and counts nothing, so a cut could not be confirmed. |
| The same, with rules that route into a link that leads nowhere | Kept. The link's counter is the number of dropped packets. |

Two surprises, both found because a cut that plainly worked counted 0 packets. A reply to one of the router's own sockets
is matched to that socket before routing, and is then dropped uncounted, so `ip_early_demux` is off. Our first two guesses,
a link that was not yet up and lost ARP, were wrong, although ARP is now off too, because cuts would hit it.

Dropping packets one way breaks TCP both ways after a moment. So there is also a cut by port, in which A cannot call B
while B can still call A.

## Making a stall visible

Healing after a fixed time cannot show that a slow or silent node is *routed around*: the cluster might just be waiting
for the healing. So a survivable fault is usually held until an update made after it began has a receipt and its round is
published. The rest end on a timer, because outages about as long as a time-out have races of their own.

A pass or a fail hides near misses, so each run also reports its longest time without a receipt. That number, and not a
failure, is what showed the start-up livelock in [the list of bugs](chaos-findings.md).

## Can it fail?

| Planted in real aggregators | What the checker said |
|---|---|
| One layer of one update folded twice | 2 violations: that total's hash, and that layer's step |
| One layer of one update not folded | the same 2 |
| Old tickets taken as tickets of the open round | `stale_refused`, among 28 |
| Q read as 1 | a layer changed with 2 phones |
| `latest` once served from before | `latest went back from 1 to 0` |
| Sums stored on one node only (tried once, not kept) | a stall at the second emptied disk: the round could not be published |

The other rules are tested by falsifying one event of a real record at a time, in 18 ways.

The checker also failed twice by accident, which showed that it shares no arithmetic: when the grid went from 36 bits
to 40, and when Muon's vectors were scaled by 0.25. It orthogonalises through an SVD in float64, and not by the servers'
matrix products.

## What it costs

On a busy machine, 17 s of load on 3 storage nodes took about 43 core-s for 550 receipts: 16 in etcd, 14 in the two
aggregators, 9 in the load and 4 in the blob servers. The model's size plays no part. With the default poll of 0.5 s a
round took about 2.5 s, so runs poll at 0.2 s and fence at 1.5 s. Faults against aggregators and against storage run as two
independent series, which gives about one fault every 4 s, and overlaps that nobody planned.

## A plant that did nothing

One CI run passed `--plant zombie_live_sum` with no violation. Forty more runs were all caught, so the cause is inferred and was not seen. The plant counted as felt once it had dropped a commit. But the total is still
right if the dropped updates are zero in every layer that the ledger lists for that aggregator, and one layer in fifty is sent as zeros. It is also right if the close takes that share from storage.

Running the test again until it fails would hide a checker that misses the bug half of the time. So the run makes a new zombie each round until a wrong sum [is in a published total](bugs/zombie-plant-could-do-nothing.md). The checker must still catch that one sum.

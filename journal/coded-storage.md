# Pieces in place of copies

**Problem.** Release 0.2.0 wrote every blob whole to a majority, so each node took over half of all bytes, and more nodes made a cluster slower. At the pace of
50,000 phones on separate machines, the receipt's p99 was 86 s on 5 nodes and 255 s on 15. Nine tenths of the wait was storing blobs.

Figures below are from a shared 32-core machine at a load average of 25 to 120. Each is one run unless it says otherwise.

## The rule

Promise 5 allows the loss of any minority, at any moment, also while other nodes are down. So a write is done when *k* distinct pieces remain without the ⌊N/2⌋ largest
holders (`storage/coding/rule.py`). With one piece a node, *k* is at most N − ⌊N/2⌋, so the bytes sent stay near twice the blob, and each node's share falls as nodes are added.
At *k* = 1 the rule is a majority, and a whole blob counts as *k* pieces. So there is one mechanism, and no stored data had to be rewritten.

| Option | Why it lost |
|---|---|
| Each blob on a fixed few nodes, or groups of nodes | A minority can be a whole group. |
| A fixed code, with whole copies as soon as a node is down | One dead node would cost the whole gain. Here it takes 15 nodes from *k* = 7 to 6. |
| A margin of the largest minority, which is one less for an even N | Two nodes would each hold half a blob, and retiring one loses it. The model finds this in two steps. |
| A margin taken from the nodes that answer | A node that is down may come back while others are lost. |
| Cutting again with a smaller *k* when a node is late | With one of five late that sends two more blobs' worth, and more pieces of the same code send one. It remains for when the code's 255 pieces run out, which takes over 30 nodes. |
| Cutting small blobs too | A read would take *k* requests to save a few packets. The limit of 64 KiB was chosen, not measured. |

**The price.** With the largest minority down, *k* is 1 at any size. A code with no such price would break the promise.

## The library

ISA-L encodes 7 to 8.5 GB/s a core for our usual shapes, with no copy and no GIL. pyeclib's wheels carry it, but pyeclib's own calls gave 1.3 to 4.9 GB/s, hold the GIL and take only `bytes`.
zfec frees the GIL at 0.3 to 0.7. So `coding/isal.py` calls four of ISA-L's functions directly. It uses the Cauchy matrix, since some choices of rows of the Vandermonde one cannot be
inverted. A test pins the bytes of some pieces, so that no new wheel can change what is on disks.

A node can check only its piece's hash, so the writer checks the blob against its name. That costs one more pass, which we estimate at 4% of the writer's time. Without it, a buffer that
changed after it was named would be acknowledged and never readable. Before, the nodes caught that.

## Reading

A reader knows neither *k* nor who holds what. Asking every node first would take N + *k* requests. So it asks the best node for whatever it has. That node's headers give *k*, and
*k* − 1 more are asked while its body arrives. A whole copy therefore still takes one request, also from an older node. Pieces go into buffers of their own, at the cost of a copy,
because an abandoned read could otherwise write into a blob that has been returned.

## What it carries

`python -m benchmarks.links full --nodes N`: 24 writers flat out, storage links of 100 Mbit/s, TLS and 1,500-byte packets.

| | MB/s | What the links allow | Commit p50, s |
|---|---|---|---|
| 0.2.0, 5 nodes | 13.1 | 20 | 11.5 |
| 5 nodes | 32.6 | 36 | 6.0 |
| 9 nodes | 45.5 | 48 | 4.2 |
| 15 nodes | 80.0 | 84 | 2.6 |
| 15 nodes, one down | 68.5 | 72 | 2.9 |
| 15 nodes, seven down | 7.0 | 12 | 15 |
| 5 nodes, one at a twentieth of its link | 14.9 | 24 | 8.1 |

The last three are from before the rule for late writes was final. The last two include the first writes after the fault, which take most of a 25 s run on full links. Fifteen nodes first gave only 42 to 63: [that was false lateness](late-writes.md).

Across three sites a write now waits for the farthest node, but sends it a third. `lossy` went from a p50 and p99 of 0.4 and 1.4 s to 0.3 and 0.5, and `lost` from 1.0 and 3.8 to 0.3 and 1.5.
`narrow` went from 9.5 MB/s to 13.5, so [passing copies on](between-sites.md#passing-blobs-on) was deleted. With a site lost, the writer sends all three copies itself again.

## What it costs

`python -m benchmarks.storage logs` stores a lean round's commits on five nodes, with TLS, side by side with 0.2.0. Core-seconds for 800 commits:

| | Writer | Nodes | Of 0.2.0 in the same minute |
|---|---|---|---|
| 0.2.0, five runs | 64 to 75 | 85 to 101 | 1 |
| Pieces, and one request a node | 54 | 68 | 0.69 |
| Deletions ride on the next write, and nodes read less of the ledger | 50 | 66 | 0.69 |
| Fewer soundings, and a node does not ask itself whether it serves (two runs) | 48, 43 | 62, 54 | 0.65 |
| A piece is written over a deleted file of about its size (two runs) | 48, 43 | 59, 52 | 0.63 |
| As released, with kept pages for parity | 46 | 53 | 0.61 |
| Not kept: hashing each 512 KiB as it arrives (two runs) | 47, 42 | 65, 58 | 0.67 |

**The aim was 0.44, so this is a miss.** Bytes fell to 0.56, and each now also costs the code (9% of the writer) and two more hashes (11%). The rest is the kernel (40% on both sides), the cipher and its copies
(about 22%), and Python, which takes 2.7 ms a request on a node and has no hot spot. Reading a blob from pieces costs 1.6 times what reading a copy did.

An idle node used to list its disk and read every share's record every 1 to 3 s. It now reads four small keys, and does the rest when one has changed, or every 30 s. Five idle nodes went from 14.3 core-s in ten
minutes to 10.5, and with the later changes from 12.2 to 7.8. We did not use etcd's watch. The regular read is also how a node learns that the ledger has lost its majority or has a slow leader, and a watch shows neither promptly.

## Checks

`tests/storage/test_coding.py` holds the rule against brute force for every placement on up to 8 nodes. `test_spread.py` runs the real writer and reader on a virtual clock, on 1 to 55 nodes. The simulation stores real
pieces, as few as the rule allows, on 3 to 15 nodes. `layerfold chaos` destroys the largest holders just after a receipt. A planted piece too few is caught by the simulation, by chaos, and by [the model](renewing-pieces.md).

## When a node is late

Up to seven nodes, a write waits for all of them. From nine it leaves the slowest behind. A node is *late* after 0.7 s and five times what sound nodes take,
or twice if it took that long in its last eight writes. The others then get more pieces. Once it has failed, or been late twice running, writes use a smaller *k* and do not wait for it. They send it a piece now and then until it stores one on time.

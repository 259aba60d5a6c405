# Where a close's time goes

All figures are from four cores of an AMD EPYC whose other cores, and whose disk, were busy with other work.

## Across sites

**The question.** About 5 s of a version's write to fourteen nodes did not depend on its bytes. Where did they go?

We logged every hop of `python -m benchmarks.one_version --millions 4.5 --mbit 400`. It took 7.5 s, where the bytes need 1.2.

- A batch of 15.5 MB took 3.5 s to reach every node. A node passes a batch on only once it has all of it, and the last node is four or five hops away.
- A layer kept its slot for all of that. So the first twelve layers made one wave, and the other twelve a second, which began with the writer's link idle for 3 s.

Each way was run twice on one cluster, in turns:

| Layers under way | Largest batch, MB | Copies from a node at once | Seconds |
|---|---|---|---|
| 12 | 16 | 2 | 8.8, 6.9 |
| 24 | 16 | 2 | 6.6, 4.5 |
| 24 | 16 | 3 | 5.9, 5.9 |
| 24 | 16 | 1 | 4.9, 6.2 |
| **24** | **6** | 2 | **4.3, 4.4** |
| **24** | **3** | 2 | **4.0, 4.1** |

Each took 12 to 16 core-seconds with the rig's own relays, so four cores cannot go much under 3.5 s.

**The changes.** Relayed layers share a request only up to 4 MB. And a layer that is being stored keeps only the memory of its files, which is about a third of its step's. So all 24 layers are under way in the memory that was planned for twelve. More slots would have [doubled that memory](versions-across-sites.md#what-we-tried).

Whole closes, by `python -m benchmarks.close --model tenth --aggregators 1 --storage-nodes 7 --sites --packet-bytes 60000`:

| Link | Before, s | Slots alone | Both changes |
|---|---|---|---|
| `--mbit 300`, two runs of three rounds, in turns | 5.6, 5.2, 5.5; 5.5, 4.9, 5.0 | | **4.9, 4.0, 4.3; 5.2, 4.6, 4.1** |
| ... all servers' core-seconds, on average | 9.9 | | 11.2 |
| `--mbit 1000`, one run of four rounds | 3.9, 3.1, 3.0, 3.1 | 3.9, 3.2, 3.4, 3.3 | 3.4, 3.2, 2.9, 3.0 |
| The same with 1,500-byte packets, two runs of three | 5.5, 4.5, 4.6; 5.2, 5.1, 5.0 | | 5.1, 4.7, 4.8; 6.1, 5.3, 4.4 |

**On the faster link nothing was gained,** since the steps and the cores were then the wall. The smaller batches cost more requests and syncs: up to a quarter more core-seconds for a small model's relayed close. Full-size layers never shared a request. Thirteen nodes did not finish a run on these cores.

What is left is the first hop between sites. It took 0.6 s for 2.3 MB in 24 files, which a node fetches six at a time, each on a connection of its own. One request for a whole batch would need a new route on the nodes, and was not built.

## The customer's close

**The aim of 3 s is missed.** With 45M values, whitened and averaged, two aggregators and five nodes, closes took 6.9 to 12.2 s and 23 to 32 core-seconds. Nothing here changed that: on three nodes it was 6.3 s before and 6.2 after.

| A close under `perf` | Core-seconds | Floor |
|---|---|---|
| The whitening's matrix products | 7.8 | About 400 GFLOP. At the 79 GFLOP/s that one large product reached, 5.1 |
| The aggregators' other passes, in NumPy and C | 2.8 | |
| Their cipher, hashes and kernel | 4.4 | They send 6.4 GB, and fetch about 1 |
| Their interpreter | 1.4 | |
| Five nodes | 6.1 | Each receives, hashes and writes 1.27 GB |
| etcd, and the rest | 2.7 | Partly the benchmark's own polls |

**The wall is the disk.** A version is 1.27 GB, and five nodes on one disk write 6.4. That disk took 0.76 and 0.79 GB/s from `dd`, so they need 8 s when it is that slow. In the slowest close the last layer was stepped after 4.2 s and stored after 12.0. That also explains closes that varied with nothing changed.
For 3 s, each node needs a disk of its own, each aggregator a link of over 10 Gbit/s for its 3.2 GB, and all of them together about ten cores. We did not have those.

The second wall is the cores: 23 core-seconds on four take 5.8 s. The step is within 1.5 times of its products' floor, and regrouping those products would change the published bits.
The machine held OpenBLAS to its AVX2 kernels. With its AVX-512 ones a layer's whole way took 0.24 s in place of 0.33.

| Not built | By the profile |
|---|---|
| Transposing in tiles, in C | At most 0.55 core-seconds |
| Inverting each panel's corner as a triangle | At most 0.4, and other bits |
| The covariances in a file of their own, renewed in one round of four | Over a quarter of the bytes, and a new format |

Keeping the nodes' files in memory is no way to measure without the disk. It took 10 to 11 s, and 20 more core-seconds in the nodes.

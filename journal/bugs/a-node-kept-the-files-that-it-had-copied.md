# A storage node kept the memory of the files that it had copied

- **Found by** a model that timed the release beside 0.6.0.
- **How it showed.** A node's peak memory was 0.22 to 0.26 GB, against 0.12.
- **Cause.** A node that [copies a version from another](../relayed-versions.md) fetches each file with the aggregators' client. That takes its buffers from a pool which keeps every page that it has touched, up to 384 MB. `init` always relays, so every node carried those pages for life, and its write buffers came on top.
- **Fix.** A node has no pool, and each such buffer is a mapping of its own. Its write buffers are 4 MB, and were 8.
- **Test.** `tests/storage/test_node_memory.py`.
- **A wrong guess.** We suspected new imports and the heap's huge pages. Imports take 80 MB against 78.
- **What remains.** While it copies, a node still holds up to four whole files. Passing them straight from the socket to the disk would end that, but a fetch could then no longer change its source halfway.

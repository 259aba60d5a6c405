# A crowd of readers on a thin link starved the ledger

- **Found by** reading, when [writers got turns](../full-storage-links.md#turns). `python -m benchmarks.links readers --seconds 90` now shows it: 32 hosts each read twelve blobs at once from five nodes on links of 25 Mbit/s. Four at once did not.
- **How it showed.** The slowest 1% of the ledger's writes took over the benchmark's limit of 2 s, and nodes lost their leader.
- **Cause.** As for writes, there were more connections than the link's queue holds packets for.
- **Fix.** Reads of 64 KiB or more take turns too. The node is the sender, so it judges the link itself, for each reading host. A turn lasts until the kernel has delivered the bytes. A reader that waits is told so each second.
- **Test.** `test_readers_wait_for_their_turns_and_are_then_served`, in `tests/storage/test_turns.py`.
- **Cost.** A host's first reads take turns on a sound link too. The runs below were on cores that other work shared.

| `readers` | Ledger p99, s | Complaints | Groups of reads done |
|---|---|---|---|
| Before | 8.6 | 2 | 366 |
| With turns | 1.2 | 0 | 319 |
| Before, again | 12.9 | 3 | 343 |
| With turns, again | 1.2 | 0 | 329 |

In one run each of `lossy`, the slowest of three first reads took 1.7 s with turns, and 0.8 s without.

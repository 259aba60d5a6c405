# Both servers grew with every round

**Found by.** A model that ran the first soak, of 0.1.0. It saw 3 to 6 kB a round, and explained under 1 kB.

**How it showed.** On the code before this fix, an aggregator grew by 9.5 kB a round from round 440 to 920. A storage node grew by about 10, on either side of one fall of 14 MB.

**Cause.** Each server's `tracemalloc` and `mallinfo2` were read as the soak ran.

| Where | What | Now |
|---|---|---|
| Storage node | It remembered the names of its last 50,000 writes, to vouch for them. That takes over a thousand rounds to fill. | It forgets those below the latest version. Only an open round's are asked about. |
| Aggregator | Live memory in the C heap was nearly level, while free gaps in it grew by 4 to 9 kB a round. Most of their bytes were in gaps of 30 to 130 kB. What pins them was not found. | Both servers call `malloc_trim` once a minute. |
| Both | Caches that fill in the first few hundred rounds, such as 128 shards of receipts. | Unchanged, since they are bounded. |
| Storage node | An entry for each kept version, and a second copy of all of them at each rereading. | They lie in its catalogue on disk, and are read a page at a time. |
| Leader | An entry of 770 bytes for each kept version. | It forgets those that the retention can no longer change. `tests/simulation/test_pruner.py` shows that. |

The first guess for the aggregator was the cache of receipts, which was at the top of every short trace. It was only filling.

**What is left.** Memory still does not level off. From round 440 to 920 the servers now grow by 2.7 and 2.9 kB a round. From 1,000 to 2,000 an aggregator grows by 2.7 kB, and a storage node by 5.7, most of it in steps of 1 to 2 MB.
Descriptors are level. Those figures are from before the entries moved to disk. For that, one node was given 8,000 small versions with no aggregator, once each way.
Its resident memory at 1,000, 4,000 and 8,000 was 90.9, 93.4 and 95.6 MB before, and 89.6, 90.6 and 90.6 after.

**A second look at the aggregator.** A soak of 1,500 rounds ran on three busy cores, with `tracemalloc` in one aggregator, and passed. From about round 550 on:

| | Then | At the end |
|---|---|---|
| Python's traced memory, in that one | 5.8 MB | 5.7 MB |
| The other's anonymous memory | 86.6 MB | 89.7 MB |
| Its C heap: in use, and in gaps | 22.0 and 5.3 MB | 23.6 and 11.2 MB |
| Its threads | 53 | 57 |

So it still grows by about 3 kB a round, and the script's slope for the traced one was 6.3. It is not Python's objects. Pools of threads were still filling, and the gaps were still growing, for no known reason.
The leader's entry for each kept version is the only store found that has no bound, and was too small to show. Nothing was changed. At a round every ten minutes, 3 kB is 160 MB a year.

**A third look.** With every `malloc` counted by its caller, no leak showed. What filled was bounded: SQLite's 2 MB of pages, the cache of files, and glibc's caches for each thread. Python 3.12 had [two](pools-gathered-idle-threads.md) [leaks](a-node-kept-the-names-of-versions.md) besides.
One run then had rounds of a few phones, with TLS, one storage node on SQLite, and receipts kept for two minutes. Resident memory in MB:

| Round | 507 | 2,061 | 5,531 | 11,015 |
|---|---|---|---|---|
| The aggregators | 121.1, 119.9 | 122.8, 122.0 | 123.6, 122.9 | 124.5, 124.0 |
| The storage node | 119.3 | 127.9 | 127.5 | 127.9 |

From round 2,061 that is 0.2 kB a round for an aggregator, and nothing for the node, but for passing peaks of up to 136 MB. Descriptors were level.

**A fourth look.** A soak's closing audit crawled, and a profile had 85% of an aggregator's loop in the cache of files. That was bounded by bytes alone, and each fetch looked through all of it.
The soak's readers ask for manifests at random, so the more versions there were, the more different ones it held for its two minutes. It now keeps 64 older files at most, and takes 21% of a less busy loop.

| kB a round, from 1,000 to 2,000, one run each | Aggregator | Storage node | etcd |
|---|---|---|---|
| Before | 3.1 | 3.2 | 4.4 |
| After | 0.8 | 1.8 | 3.1 |

Nothing changed in the last two, so their columns show the noise. What is left of the first is the size of the leader's entry for a version, which goes with its receipts after seven days. We did not trace it to that.

**Traced.** `experiments/slow_growth.py 5000` counts objects by type in two real aggregators, and at round 2,500 shortens the receipts' retention to a minute. One run:

| Anonymous memory, kB a round | Rounds 500 to 2,500 | 3,000 to 5,000 |
|---|---|---|
| The leader | 1.6 | 0.2 |
| The other | 0.6 | 0.2 |

The one type that grew was `VersionEntry`, in the leader, by one a round. 2,356 went at the change, and Python's blocks were level from then on. So the 1 or 2 kB are no leak: they stop after seven days, which is 1.5 MB at a round every ten minutes. The other aggregator's pools of threads were still filling in the first half.
The last 0.2 kB is mostly in the C heap, as in the third look, and was not traced. It would be 10 MB a year, against the 400 MB that the plan keeps for a program of about 125.

**Test.** `test_a_node_remembers_the_writes_of_the_open_round_and_not_of_every_round` in `tests/storage/test_repair.py`, and `tests/support/test_heap.py`. `test_a_nodes_memory_does_not_grow_with_the_versions_that_are_kept`, in the first, is for the entries, and `tests/simulation/test_file_cache.py` for the cache.

**Cost.** A trim takes each heap's lock, and its pages are faulted in again when they are needed. That was not timed.

**Runs.** Three soaks were ended early on purpose, to change the code. A fourth stalled for 45 s in round 64, with no fault, and its logs were lost, so the soak now keeps them.
The fifth ran to its end, with one close of 20 s. Both had a fault, since mended, by which a phone that hung up early could hold a close for 20 to 60 s. That is the probable cause.
The script counted the fifth as failed too, for [a file that etcd had not yet purged](the-soak-took-etcds-purge-for-a-leak.md).

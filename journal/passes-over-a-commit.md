# The passes over a commit's bytes

**Problem.** `python -m benchmarks.storage logs` imitates a lean round's 800 commits: 27 GB of logs and sums, cut into 45 GB of pieces for five nodes. With [our own records](own-records.md) already in, the writer's threads took
39 core-s and the nodes' 31. A third of that was hashing and checking, which run at 40 GB/s in the cache.

The machine is a virtual Xeon that others were loading. One core reads about 9 GB/s from its third cache or from memory alike, so **a pass costs 0.11 core-s a GB whatever it does,** unless the bytes are in the second cache.
The last tuning was on a Zen 5, whose third cache is fast, and had chosen strips of 7 MB.

| Core-s for 800 commits, by `perf`, one run each | Before | After |
|---|---|---|
| The writer: XXH3 | 8.5 | 4.7 |
| ... the code | 5.0 | 4.2 |
| ... the proof of the parity | 5.5 | 0.8 |
| ... Python | 2.6 | 1.5 |
| ... TLS and the kernel | 16.9 | 14.8 |
| The nodes: XXH3 | 5.1 | 1.4 |
| ... Python | 6.7 | 5.8 |
| ... TLS and the kernel | 18.3 | 16.7 |

The rows of TLS did not change, so about a tenth of each gain is the machine.

## One pass to code, hash and prove

`storage/coding/_strips.c` calls ISA-L and xxHash on strips of 160 KB in all, and folds each for the proof. Python could not: every call gives up the GIL, which is why its strips were so long. Sizes from 80 to 640 KB cost the same.

| `pieces.cut` of 26 MB, core-s a GB, two runs | Before | After |
|---|---|---|
| 3 of 5 | 0.36, 0.40 | 0.19, 0.18 |
| 2 of 3 | 0.30, 0.36 | 0.17, 0.15 |
| 7 of 15 | 0.67, 0.65 | 0.25, 0.27 |

Its floor is one read of the blob and one write of the parity, which is 0.18 for five nodes.

**The first version weakened the proof.** It folded all strips into one sum, so an encoder that was wrong alike in each call would have cancelled itself over an even number of strips. Each strip is now folded one byte further
along, and `test_wrong_parity_is_never_given_a_name` plants that fault.

## Hashing on the node

A node hashed each 8 MiB after it had arrived. The link now gives each batch of records to the hash as it opens them.

| Tried first: smaller chunks, to keep them cached | XXH3 | The node's threads |
|---|---|---|
| 8 MiB | 5.1 | 31.4 |
| 2 MiB | 3.1 | 31.4 |
| 1 MiB | 2.0 | 31.4 |
| 512 KiB | 2.1 | 41.4 |

Each direct write costs a trip to the disk and a return to cold Python, which took back all that the hash gained.

## What is left

A log's byte is read or written outside the cache five times: from the body and into the log as it is sealed, for the check against its name, for the code, and for the send. The last is 1.67 bytes, at each end of TLS.

| Not built | Why |
|---|---|
| Sealing in the same pass as the code | The code needs the same offset of every row at once, and a log is sealed from its start as updates come. Adding each row to the parity in turn would write the parity three times. |
| No check against the name | 3 core-s. A buffer that changed would be acknowledged and unreadable. XXH3 goes through a blob in order, so it cannot share the code's pass. |
| [An append log](experiments/cost_prototypes/README.md) | Unsafe, and dearer. |

**The wall is the wire:** TLS and the kernel are now three fifths of both ends. Only fewer bytes would lower that.

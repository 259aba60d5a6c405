# Auditing the paths that only some traffic takes

## The problem

`tests/audit/` ran one kind of traffic: layers of up to 26 kB, under TLS, at default settings, each body sent in one write. The servers choose a path by
transport, size, speed and free memory. A clean audit therefore said nothing about plain HTTP, large sums, scratch files or bundles.

Reading its checker against the documents found holes too.

| Hole | Why it mattered |
|---|---|
| Any "try again" was accepted. | A server that damaged a body on the way in would say `digest_mismatch`, the phone would send again, and the run would pass. |
| A status of 200 with a body that was not JSON passed as the same receipt. | |
| Only `latest` was checked against real time. | An invitation's base is promised to be linearizable too. |
| Receipts in the last, open round were asked for again, but not required. | |
| aiohttp repeats a `PUT` once when its connection breaks. | That attempt was not in the record. |
| Nothing checked the drain, resuming, the makers' cap, an early close or `Range`. | |

## What was done

There are six [variants](../tests/audit/PROMISES.md). Three switches (TLS, size, timing) with memory and crowding would make 32, so each condition is in at least one,
and small memory is in two. Four faults were added for the transfers: short pauses of either kind of server, a throttled link, and sums damaged under a running node.

A run with large layers sends gigabytes. The record keeps each update's seed instead, and the checker makes the bytes again and compares their digest with the receipt's.
Old disks hard-link their versions' files. Six runs at once still leave about 21 GB.

To see from outside that `memory_mb=32` reaches the scratch files, we counted unnamed files among each aggregator's descriptors: 8 to 66 with it, and at most 15 without, where they may all be cached downloads.

## What it found

**A final `not_found` for the newest bundle.** A restarted aggregator gave it until it had read the ledger: for a second after a plain restart, and throughout a storage outage.
Every variant showed it, 12 to 44 times in a 240 s run. A phone would have fallen back to single files, but a CDN could have kept the 404. It was fixed in `9ca4f09`.
The checker knows that a version was among the two newest when a `latest` that was asked for *later* says so.

**A slow minority costs more than a dead one.** With large layers, the inbound links of 2 of 5 storage nodes cut to 2 or 20 Mbit/s, and an aggregator's fault on top, a close took 9 to 10 s, where it
usually takes 0.15 to 0.3. Rounds with a 6 s deadline took 27 to 37 s, and two that we read counted 9 phones of 40. Nothing was lost. We did not look for the cause.

## Results

`python -m tests.audit.run --seeds 1 2 --seconds 240 --jobs 6` at `e42a139` took 11 minutes on a 32-core AMD EPYC virtual machine under other load. Each cell has seed 1, then seed 2.

| Variant | Receipts | Faults | Versions | Violations |
|---|---|---|---|---|
| `tiny` | 1,058, 1,149 | 56, 59 | 45, 47 | 0 |
| `hurried` | 1,648, 1,676 | 61, 67 | 65, 64 | 0 |
| `crowd` | 13,032, 10,185 | 50, 58 | 42, 38 | 0 |
| `large` | 1,931, 1,857 | 51, 53 | 40, 40 | 0 |
| `cramped` | 3,455, 2,376 | 62, 51 | 69, 50 | 0 |
| `cramped-tls` | 1,934, 1,819 | 46, 51 | 37, 38 | 0 |

## Our own mistakes

- Two runs hung as the load ended, with a phone that had outlived its cancellation. The likely cause is `asyncio.wait_for`, which can swallow one in Python 3.11. It has not recurred with `asyncio.timeout`.
- The corruption that proves `maker_cap` assumed that the first round still had time left when phones were invited. On two busy cores it had none. The corruption now sets the deadline itself.
- One series was lost when another job filled the machine's disk. Five runs could not write their record, and the sixth reported a stall with "the disk is full".
- The new checks are proved on corrupted records only. No bug was planted in the servers to see them fire.

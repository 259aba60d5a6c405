# The fault runs of release 0.3.0

[Later runs](final-fault-runs.md) took their place in the manual. Those on separate machines were not repeated then.

## Chaos

No run had a violation or a stall.

| Run | Receipts | Versions | Faults | Longest time without a receipt |
|---|---|---|---|---|
| `layerfold chaos --seeds 50 --seconds 130` | 66,166 | 2,351 | 978 | 22.1 s |
| Six more seeds: three private, two on 9 storage nodes and one on 15 | 13,257 | 303 | 133 | 11.4 s |

## The audit

These runs are of release 0.3.0's source, with phones of both earlier releases. No receipt was lost or counted twice, and every total that was read was exact.

### On one machine

Every variant ran with `--seeds 1 2 --seconds 140 --on-time`, and every drill with `--seeds 3 4`. That took 35 minutes on 12 cores of a shared AMD EPYC, at a load average of up to 165.

| Variant | Receipts | Versions | Faults | Replays | Longest time without a receipt |
|---|---|---|---|---|---|
| `tiny` | 1,512 | 62 | 44 | 5 | 11.3 s |
| `hurried` | 2,113 | 82 | 53 | 11 | 11.9 s |
| `crowd` | 11,490 | 42 | 29 | 3 | 12.2 s |
| `lean` | 2,500 | 56 | 34 | 10 | 12.6 s |
| `wide` | 2,799 | 83 | 22 | 14 | 19.9 s |
| `changing` | 4,748 | 153 | 22 | 27 | 39.3 s |
| `full` | 2,109 | 48 | 36 | 7 | 15.9 s |
| `private` | 2,565 | 168 | 31 | 2 | 20.4 s |
| `large` | 1,986 | 41 | 33 | 10 | 16.9 s |
| `cramped` | 3,145 | 66 | 48 | 25 | 15.5 s |
| `cramped-tls`, the second time | 1,923 | 44 | 32 | 8 | 15.1 s |
| `lean` and `private` on seeds 7 and 8, afterwards | 4,988 | 153 | 86 | 20 | 19.9 s |
| 28 runs of the drills | 13,998 | 593 | | | |

All 40 kinds of fault occurred. Phones of 0.1.0 got 4,386 receipts, and those of 0.2.0 got 4,358. Of 6,769 bodies that were waiting at a close, `arrived` flagged none,
and excused 98 whose server had been frozen, fenced or stopped. Three of the 56 runs did not pass:

| Run | Check | What happened |
|---|---|---|
| `cramped-tls`, both seeds | `progress` | Ten runs at a time starved the phones' process. For 90 s it did not get every `/readyz` within 3 s, though the nodes had logged that they were ready. Without a final reading, their 114 receipts were not checked against totals, and `exactly_once` flagged 14 that it could not match. Each run now has its own share of the processors, and both seeds then passed. Both faults [were the audit's own](bugs/the-audit-blamed-servers-for-its-own-lag.md). |
| `cramped`, seed 2 | `weights` | One step was off by 0.18%. A weight of -52 had rounded the other way in its last place, and the rest of the layer agreed to 0.002%. The check now also takes a step that is within 0.01% once each weight is allowed its rounding, and the same record passes. |

### On separate machines

Fifteen virtual machines of two cores stood in three sites, with round trips of 30, 50 and 70 ms, 0.05% loss and 1,500-byte packets. The phones had a machine of their own, 20 ms away.
Three clusters ran on them at once, each with TLS, an aggregator in every site, and its own run of `--cluster` for about six minutes of faults. All six runs passed.

| Faults | Storage and ledger nodes | Variant | Receipts | Versions | Longest time without a receipt |
|---|---|---|---|---|---|
| First | 9 and 3 | `lean` | 2,319 | 47 | 13.4 s |
| | 5 | `private` | 2,239 | 84 | 11.4 s |
| | 3 | `wide` | 2,466 | 49 | 19.6 s |
| Second | 9 and 3 | `private` | 2,187 | 82 | 15.6 s |
| | 5 | `crowd` | 11,421 | 39 | 14.4 s |
| | 3 | `lean` | 1,872 | 38 | 18.1 s |

- **First.** One site lost power, and twice every server did, once with a site's disks emptied. A site was cut off, cut one way, frozen, held to 40 disk operations a second, or put three hours ahead. At the end one went silent for good.
- **Second.** Every server lost power four times. Twice a site came back empty, and once that was while another site had been down. The sites were all cut apart, then two of them, and one lost 5% of its packets. At the end one was destroyed.

A power cut drops unsynced writes, but tears no block and keeps renames, so it does not test the syncing of folders. Upgrades, restores and changes of the nodes ran only on one machine.

# A record of requests under faults, after the speed work

A model testing the merged speed work recorded what phones sent and got back while servers failed, and held the records against the promises. It wrote none of that work.

**No storm broke one of the five promises.** Fourteen storms had 45,044 receipts, 855 versions and 191 faults. A directed trial found [one regression](#the-find), which is fixed.

Everything ran as real processes on loopback, on four cores that were often full. So no figure here measures speed. The scripts are in [`experiments/record_080_speed/`](experiments/record_080_speed/), and need root.

## The storms

Every storm had four to seven models on three or four aggregators, and paced rounds. The work was still landing, so each ran on the newest commit. None ran on the fix.

`record_storm.py` is an earlier tester's, with a client of its own. Its phones cut and resume uploads, send them twice at once, send other bytes, and return rounds later. An operator pauses, reverts, ends rounds and deletes models.
From seed 2 on, phones also keep connections, send bodies without waiting for `100 Continue`, and show forged, used and revoked tokens. Faults begin as a round closes, and last up to 36 s. They are kills, drains, freezes, stalls, cuts and refused ports.

| Seed | Commit | What was special | Receipts | Versions | Faults |
|---|---|---|---|---|---|
| 1 | `bc4ae4a1` | TLS | 4,435 | 35 | 19 |
| 2 | `b060b69a` | TLS | 3,071 | 31 | 7 |
| 3 | `c09aab49` | TLS, and a round trip of 40 ms. Its last restarts ran `7fdf7c6e`. | 1,854 | 31 | 11 |
| 4 | `c09aab49` | TLS. Release 0.7.0 founded the cluster, and each restart drew a release. | 2,132 | 47 | 18 |
| 5 | `7fdf7c6e` | The same without TLS, and then `upgrade finish` under load | 1,720 | 56 | 9 |
| 6 | `42a96285` | TLS, all aggregators on one core, and rushes of handshakes | 2,356 | 46 | 0 |
| 7 | `e28e52f1` | The same, with larger rushes | 2,421 | 47 | 8 |
| 8 | `7bd91d76` | The same, beside three busy loops, with one storage node. Only here were servers crowded: they sent 175 phones home. | 1,943 | 36 | 7 |
| 9 | `a7ab0010` | TLS, and five models of 5M values | 220 | 43 | 13 |
| 10 | `afbd367c` | TLS, 40 ms, and three kills of most or all servers | 1,391 | 35 | 14 |
| 11 | `afbd367c` | As seed 4, with some restarts at once | 2,745 | 50 | 13 |

Three more were `masked_storm/placed_storm.py --paced --old`, with TLS, masked and private models, and nine key holders that fail too. About a quarter of their receipts went to separate processes of the Python client, half of them 0.7.0's.

| Seed | Commit | Receipts | Versions | Faults | Provisional batches of claims |
|---|---|---|---|---|---|
| 1 | `b060b69a` | 6,395 | 132 | 18 | 1,896 |
| 2 | `7fdf7c6e` | 7,240 | 133 | 29 | 2,115 |
| 3 | `afbd367c` | 7,121 | 133 | 25 | 1,686 |

## The checkers

`check_record.py` uses none of the product's code. It recomputes each total and the new weights from what phones sent. It caught each of 20 faults that were planted in a real record (`--plant`).

- No forged token was invited, and no revoked key's once the command had returned. No good token was refused.
- Every fence was beside a fault of that server or of storage. The storm without faults had none.
- Seed 9 got `not_found` for ten bundles, which is a known issue.
- Seven uploads that were whole before a close ended `stale`. Six had gone to a frozen or cut-off server, and fit the stated limits. The seventh is the first lead below.
- One flag was the checker's mistake, since `key_revoked` is not final. That rule is gone.

`masked_storm/core_check.py` flagged the first whitened step of masked seed 1: it was 27% off, against a bound of 25%. Single phones' parts were off both ways alike, and less in each later round. That looks like the masks' rounding, enlarged by whitening, in rounds of over 200 phones a layer where earlier storms had 40. It was not proved on that record.
Seeds 2 and 3 therefore used the `mean` optimiser, and `check_masked_means.py` fitted 27 masked steps to the deltas. Each of 7,285 counted parts and 7,589 absent ones was right to within 0.08 of a phone. In seed 2 it noticed a planted fault in each of 15 steps.

## The find

[A home that was killed, and restarted at once, closed its round without its phones.](bugs/a-restarted-home-closed-without-its-phones.md) A close must wait 10 s from a fence for the phones whose bodies the server had. It was sealed after under 3 s, and they heard `stale`. No receipt was lost.
The standby now fences a dead server within about 50 ms, so the new process never saw its earlier life. It took the lead, and only a leader's own memory held the seal.

`bodies_at_a_killed_server.py --trials 3 --models 7 --heavy --goal-after 2.5` shows it. These are the uploads that were whole at a killed member of their model:

| Source | Restarts at once | Runs | `stale` |
|---|---|---|---|
| `afbd367c` | Yes | 2 | 9 of 15 |
| `afbd367c` | No | 1 | 0 of 7 |
| Release 0.7.0 | Yes | 1 | 0 of 6 |
| `5147a694`, with the fix | Yes | 3 | 0 of 19 |

No storm showed it, since few of their closes came just after such a restart.

## Leads

- A server that has just started accepts a whole body before it has joined, and no close waits for it. With 40 ms of delay, one such upload was whole 1.1 s before its close, and heard `stale` after 5 s, though it had asked for an answer in 4. [The guarantees](../docs/guarantees.md#what-a-close-waits-for) do not list that exception. It was seen once.
- By reading, a standby that has committed nothing can move out about 20 s after it stood in, and its memory of a lost server's phones goes with it. That would matter only with `flush_s` above 10.
- The fix heeds only a member that has flushed. By reading, a seal that times out beside an unflushed standby can still pass over those phones.

## Not tested

- The C and Java clients. `phone_storm/storm.py` imports a rig that is gone.
- Storage that is too slow, so the window of commits was hardly ever full. Seed 9's closes may not have waited in the queue.
- An etcd member that answers a provisional claim wrongly, and cuts together with delay.
- Masked rounds with delay, or on 0.7.0's servers. Hostile masked phones, and the new rules for turned buckets and for spent privacy.
- Restores and rescues, pools, and updates of full size.

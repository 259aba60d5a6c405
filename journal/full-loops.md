# A full event loop

## The problem

An aggregator whose loop was offered more than it could serve [counted fewer phones the more came](bugs/overfull-loops-count-almost-nothing.md). Real overload needs more cores than we had, so
[`experiments/slow_loops/`](experiments/slow_loops/sitecustomize.py) makes only the aggregators' loops ten times slower. Its command offers two aggregators a round of 5,400 phones over four models, in 90 s. They can carry about 2,000.

Counting each loop's requests and refusals every 5 s showed three causes. We had guessed only the second.

1. **The queue of uploads outlasted the phones.** It held 4,096, which was about 100 s of work. A phone leaves after 1 s and then 4 s, and comes back with a look-up and a resend. So the loop spent itself on requests whose phones had gone, and at the worst counted nothing.
2. **Long turns looked like slow storage.** A commit takes about 75 turns of the loop. With turns of 40 to 100 ms it took 2 to 5 s, and the door of commits began to ration uploads. But a refusal there costs the loop nearly as much as an upload, and comes back within a second.
3. **Invitations went on.** A check-in is cheap, and had its own queue. Admission never saw the uploads that were stuck before the loop, so it took their phones for vanished and invited more in their place.

## What we built

- **A standing queue is refused by the door's threads.** Once requests have waited over 0.7 s for 3 s, each new one drives out those older than 0.4 s. A burst, or the queue behind a stall, is still served whole.
- **The loop takes fewer at a time** when its turns grow, down to one of each kind in nine turns.
- **Those refusals slow the invitations,** through the pace that other full stages already use. They do so only while a quarter of the queue's requests are real uploads, or a flood of strangers could stop every invitation.

## Figures

Five cores of a shared AMD EPYC, whose host took a tenth to a half of their time. The first two rows ran in turns.

| | Phones counted | Did the bench end, and verify its totals? |
|---|---|---|
| Before | 1,386, 1,262, 1,043, and 1,011 earlier | No, in none: it had no version after 150 or 190 s |
| **All three** | **1,970, 2,547, 2,134,** and 1,918 later | Yes, in all four |
| Without the refusals, and so without the slower invitations | 1,091 | No |
| Without taking fewer at a time | 2,311 | No |
| Without the slower invitations | 2,013 | Yes. It counted 86% of on-time updates, against 97 to 100% in the three runs above. |

The last three rows are single runs. So the refusals are the gain in phones. Taking fewer at a time gains none. It keeps commits under a second, which matters at a load just over what the loops carry (`--phones 15000`, one run each):

| | Counted of 2,250 | Last byte to receipt: typical and slowest 1%, s | First try to last byte, slowest 1%, s |
|---|---|---|---|
| Before | 1,801 | 5.3, 41 | 7 |
| All three, with half of today's limits on a batch and a turn | 1,832 | 1.5, 2.8 | 28 |

The wait has moved to before the body, where it costs a phone no bytes. In the deep overload the slowest 1% of receipts still took 35 to 45 s. We did not trace those. A phone that was cut off must look its update up through the same full door.

A model that wrote none of this gave four aggregators one core, and three times their phones. They counted 8 to 26 phones a second throughout, and were back at the full pace 10 s after it ended.
Flat out, the loop's time for an update did not change.

## What failed

| Try | Result |
|---|---|
| [Refusing only stale check-ins](experiments/stale_check_ins_refused.patch) | Worse: 1,188 against 1,475, on another rig. It fed the third cause. |
| Refusing stale requests on the loop, in Python | 1,422. There are twenty refusals for each upload served, and they took much of the loop. Moving them to the threads, with a retry after 4 s and not 2, gave 1,778. |
| Shrinking the batch only while there is a queue | A loop that takes every request at once has no queue, and its turns grow instead. So a request's own wait counts too. |
| A ready-made "come back in a minute" for check-ins | Not built. It would end their retries, but three bad seconds would then send a small fleet away for a minute. |

## The wall

A refused phone comes back with a new handshake, about ten times before its check-in gives up. That is cheap while the handshake threads have cores of their own. In one run of 32 models on a starved host, handshakes took 177 core-s in place of 49, and 60% of the phones were counted.
An overfull aggregator now counts about what it can. It does not count more: [one loop](one-machine.md#the-wall) is still the limit.

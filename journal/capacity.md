# Inviting only what can finish

*This was the rule of 0.2.0. [Admitting by the slowest stage](slowest-stage.md) replaced it.*

Invitations followed the clock, and late phones were replaced by more. On a link shared evenly every download then slows until
none finishes. With TLS a real round counted 345 of 5,000.

## Two signals

**A server's own queues** show at once, and need no controller: while downloads or uploads queue, it invites only a floor of 48 phones
at work. The loop's lag and refused requests are ignored, since fewer invitations do not cure a flood of check-ins.

**Trips**, from invitation to receipt, show everything else: a link, a CDN, the commits. Every aggregator reads every receipt
and knows whom it invited, so it needs no new field in a ticket or a receipt. Each runs a congestion window over its own phones.
The signal is 90 s late in a round of 600 s, which is the whole difficulty.

## What failed

All in the [model](invitations.md), with no help from the servers' queues.

| Tried | Result |
|---|---|
| Writing phones off around the median of the last 48 trips | At 1.4 receipts a second that median lags by half a minute, so queued phones were taken for vanished and replaced. A cold round at ten times the capacity counted 115. The median now covers the last fifth of a trip. |
| Deciding within a round that phones are slow by themselves, when two windows of them were no quicker | The rounds after a good one counted 438 and 769 of a possible 2,361. The test now compares whole rounds. |
| Cutting whenever recent trips are long | A round's last phones are always slow. With phones 1.5 times as slow and no bottleneck, rounds fell from 5,002 to 1,667. It now cuts only while the window is full. |
| Refilling a cut window at once | Its phones moved as one batch, and looked quick at first: 2,188, 1,716 and 1,495, with 58% of on-time phones counted. **Paced**, it gave 1,793, 2,221 and 2,259, with 97%. |

Two were not built. A slow start in every round would soften a sudden loss of capacity, but every healthy round would then peak at twice
its pace. A limit of twice the shortest trip, as in BBR, needs that trip, and a first cohort that is itself congested gives a false one.

## Results

The model at 2, 3 and 10 times the capacity, from a cold start and after a healthy round. Each cell gives the range of phones counted,
as a share of what the bottleneck carries in 510 s, and then of on-time invitees counted.

| Bottleneck | By the clock | First round | Next two rounds |
|---|---|---|---|
| Downloads, queueing at the server | 14% to 34%; 1% to 13% | 91% to 96%; 99% to 100% | 95% to 96%; 99% to 100% |
| Uploads, queueing at the server | not run | 21% to 95%; 17% to 100% | 79% to 93%; 80% to 100% |
| Downloads, unseen | not run | 16% to 91%; 6% to 100% | 61% to 96%; 84% to 100% |
| Uploads, unseen | not run | 17% to 88%; 2% to 100% | 57% to 98%; 68% to 100% |
| Commits, unseen | 95% to 103%; 7% to 52% | 95% to 103%; 27% to 94% | 84% to 95%; 50% to 100% |

The worst case is a sudden tenfold loss that no server sees. That round stays open for its quorum, for 21 or 56 minutes, since the model's phones never give up.

**A real cluster** behind a real bottleneck: `layerfold bench --paced --tls --model small --phones 1000 --speed 6 --check-ins 10
--storage-nodes 1 --kill none --warm-up`, in a network namespace whose loopback has 1,500-byte packets and an HTB limit on those over 1 kB.
Phones need about 290 Mbit/s, and commits share the link. Single runs on a shared machine, with totals verified.

| Link | 0.1.0, first round | Now, first round (on-time phones counted) | Second round | The link's most, commits aside |
|---|---|---|---|---|
| 85 Mbit/s | 8 | 331 (100%) | 364 (100%) | about 450 |
| 25 Mbit/s | 11 | 22 (**9%**) | 115 (97%) | about 130 |

## Misses and costs

- The targets were 80% of the peak and 90% of on-time phones in every round. They hold where downloads queue at the server. Elsewhere the
  round in which capacity falls often misses them, and some later ones do. Whoever is invited in the first 90 s cannot be called back.
- Normal service within 5 s holds for a server's own queues. A cut window takes a round or two to open.
- Phones that are slow by themselves look like overload until two rounds can be compared. At twice the usual time, four rounds counted
  1,261, 466, 4,423 and 4,935, where the clock alone gave about 4,900 in each. The lesson is lost when every aggregator restarts.
  `status` tells the operator to raise `phone_s`, which ends it for good.

# Telling each phone when it is wanted

*Rests have since gone: see [a phone that keeps asking](nagging.md).*

Phones were told to come back within a round. Two million new TLS connections a round would cost 1,600 core-s or more. The target was 50,
with a fair chance for every phone, surges still filled, and nothing about a phone in the ledger.

## Options

Only the last was built. The others fell to a counter-example.

| Option | Why not |
|---|---|
| Lengthen the wait while too many come | The answer arrives half a day later, so the loop swings. |
| Hand out appointments from a running cursor | It counts answers. One phone that asks 1,000 times a second for an hour books a day ahead, and a fleet of 40 is sent away. |
| A keyed slot for each phone | It needs no state, but a phone that sleeps through its slot asks in vain, and every change of the fleet's size moves all the slots. |
| **The wait is the fleet's size over the wanted rate** | The size comes from about 128 names a maker, picked by a keyed hash and checked by signature. A phone is in it until its told time, so sleepers do not count, and Little's law gives the rate. |

Three additions each answer one failure of that rule.

- **Recall.** At night too few come. As many phones a second as are lacking are told to come for the next round.
- **Rests.** A phone that asks every round would win about every other one, where an obedient one gets one in 400. So a counted phone rests for two
  waits. Each aggregator keeps that in a fixed table of 24 MB. It is for fairness, and is no limit that privacy could rest on.
- **Rare reach.** With 20,000 check-ins a round in place of 2 million, few of them can train a layer that few phones reach. Those skip the lottery and are recalled.

## The reserve

Check-ins beyond those invited are the only reserve for a surge. We began at 2.5 times the pace of invitations, expecting 0.8 ms for each.
`layerfold bench fleet --tls` measured **2.2 ms**, and so 62 core-s for 27,742 check-ins a round: at 46 a second every handshake meets cold
caches, and the machine was heavily shared. The reserve is now 2, and includes the phones that return from a rest.

## Results

`layerfold bench fleet --tls` then measured **36 core-s** for 16,157 check-ins in ten minutes (one run, the same shared machine, OpenSSL 3.0).
Its phones do not upload, so none returns from a rest. The model has up to 23,211 a round on a day when they do, which would be 52.

| Model, 2 million phones | Rounds, as a share of the goal | Check-ins a round |
|---|---|---|
| Always awake | 98% at least | 15,000 to 17,000 |
| Most awake only 2 to 10 hours, around one midnight; three days | 98% to 99% on average, 81% at least | 18,000 to 23,000 on average, 61,000 at most |
| A site lost; resumed after three hours | 98% at least | no more |
| Every aggregator restarted, so that the census is lost | 99% at least | 28,000 for six hours at least |
| The goal doubled; raised to five times | 98% at least, from the first round | 36,000; 94,000 |
| 0.3% or 0.05% reach the low layers | Some layer starved in 6 and in 1 of 60 rounds (11 and 9 with three quorums of places, not five) | 16,000 |

Fleets of 40, 1,000 and 20,000 filled 99% of every round or more.

Over those three days a phone had 1.09 turns on average, and each maker's phones 1.08 to 1.10. Phones awake for 2, 6, 10 and 24 hours had 0.52, 0.62,
1.03 and 2.74, since the last must fill every daytime round. One obedient phone had 33.

**A miss:** phones that asked every 30 s had 165 turns in those 442 rounds. Rests give way while phones are scarce, which in that fleet is most
of the day, and a phone that nags looks like one that was recalled. Shorter waits for phones that are awake by day would spread that load, and were not tried.

## A lost census

Each server counts only the phones that it sent away, so its loss shrinks the fleet and shortens every wait. Release 0.2.0 handed the count on through every server's beat, which they no longer all read.
Having survivors add the loss to their own counts would count it twice whenever a beat was late. The fleet's size now simply falls slowly, by 1/e in three waits, and beats carry it only while the censuses fall short of it.
It is kept by maker, or one that invented phones and left would lengthen everyone's wait.
In the model, with 300,000 phones and one of two servers replaced, check-ins a round rose from 15,000 to 23,267 before, and now from 13,700 to 16,650. If all servers restart at once it is still lost: 32,000 for six hours at least.

A pause left every place empty, which passed for a shortage, so every phone was recalled: 3.2 million check-ins in three hours of the model, once its clock stood still as the real one does. Places now do not count in a pause.
If nine phones in ten go for good, the next four model rounds count 69%, 29%, 46% and 65% of the goal, and then they fill.

## A rush

`layerfold bench fleet --tls` once gave 27,000 check-ins a round, and another time 16,121 on the same code. The difference was how fast its 2 million phones first came. The census is a window and a beat behind, which at 13,000 a second is 40,000 phones,
and they were told waits for a far smaller fleet.

| Model: check-ins in the next ten minutes, after all came within | 60 s | 150 s | 400 s |
|---|---|---|---|
| As it was | 32,677 | 35,477 | 19,476 |
| Recall at most the wanted rate (our first guess) | | 34,907 | |
| Add twice the last window's growth | **33** | 13,320, with none for 200 s | |
| **Follow the server's own census within the window** | 25,788 | 20,036 | |

Too long a wait empties a round, and too short a one costs a few core-seconds, so the estimate may err only one way. The benchmark then gave 20,656 check-ins and 41 core-s (one run, a busy machine).

## Rare reach again

With 0.05% reaching the low layers, 8 to 10 of 60 model rounds starved a layer. Every rare phone was recalled, so they grew until they won enough lots to seem common, and then all were sent away for a day.

| Rounds of 60 that starved a layer | 0.3% reach it | 0.05% |
|---|---|---|
| As it was | 0 | 10 |
| Recall only twice as many as there are places for them | 4 | 1 |
| **And once rare, they are common only at twice the count** | 0 | 1, and 2 in a later run |

## A place for a durable limit on turns

`Admission.refusal` asks one question about a phone's past, `_rest_left_s`, and `send_away_s` adds the answer to the wait. A keyed schedule of
eligible rounds fits there as a pure function of `Applicant.mark` and the round. Unlike a rest it must come before the exceptions for rare reach and
scarcity, and its key must not change when the ticket key does. Phones that are not eligible stay out of the census, so the rate follows by itself.

The estimate of the fleet outlives any one aggregator.

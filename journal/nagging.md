# A phone that keeps asking

A phone's lot is fixed for a round, but one that asks in every round is in every draw, where an obedient one is in one draw in a hundred.
[Rests](come-back-times.md) after a turn gave way when phones were scarce, and such a phone had 165 turns to an average of 1.09.
They also needed every aggregator to read every receipt, which no longer happens.

Turns a phone in the model (`python -m benchmarks.admission nagging`), with 5,000 phones and a goal of 100. A *sly* phone asks until it wins, and then waits as told.

| Held against a phone | Obedient | Asks always: 2 servers, 8 | Sly: 2 servers, 8 |
|---|---|---|---|
| The time told to a winner; waived when the round is a tenth behind (150 rounds) | 2.9 | 6.2, 39 | 22, 22 |
| The time told to any token (100 rounds) | 2.0 | 0.1, 0.2, but **4.7, 23 with fresh tokens** | 0.2, 0.5 |
| **The time told to any name, once its token is checked** (100 rounds) | 2.0 | 0.3, 1.1, with any token | 0.1, 1.7 |

The first row also failed on a real cluster, with 5.5 turns to 0.61: rounds of eight seconds are a tenth behind most of the time. The exception is needed,
or a fleet that ignores its times would never fill a round. It now applies only when the check-ins that keep their time could not.

A name in an unchecked token proves nothing, and holding it against the phone would let a stranger bar anyone. So a time counts only if it was told to a genuine one.

## A keyed schedule

A slot that is a keyed function of the name needs no memory, and all servers agree on it. `experiments/admission_keyed_slots.py` makes a phone's lot the time since its slot. Over one day of 300,000 phones:

| | Of the goal | Turns, by hours awake: 2, 6, 10, 24 | A phone that asks every 30 s |
|---|---|---|---|
| Keyed slots, most phones sleep | 86% | 0.4, 0.7, 1.1, 2.6 | **120** |
| Remembered times | 100% | 0.3, 0.7, 1.1, 4.8 | 2.6 |
| Keyed slots, all awake | 100% | 1.4 | **107** |
| Remembered times | 100% | 1.4 | 1.0 |

Whenever places are left, the window must widen to take phones that missed their slots, and without memory one that nags is such a phone in every round. A window that never widens would fix that, and leave rounds empty at night and in a surge.

## Moving between servers

The audit's phones stay with a server until it fails them, and then move to one whose memory of them has run out. They had 1.8 to 3.0 turns in 12 rounds, against 0.74. Four things let them in:

| Cause | Now |
|---|---|
| Each server knew only what it had said | Beats carry a keyed hash of up to 32 phones just barred, and the others bar them too. By itself, in virtual time: 1.7 turns became 0.2, against 1.3. |
| After a start, the smoothed rate of check-ins was still near 0, which passed for a shortage | A shortage counts only in the second half of the invitations, and one full window ends it. |
| A small fleet's wait is under 2 s, so a short pause passed for patience | A barred phone waits a round at least. |
| A server that few phones asked took its empty places for the cluster's shortage | They count only if as many phones came. |

The audit then measured 0.9 and 1.6 turns before the last of those, and 1.1 and 0.6 with it, against 0.7 to 0.8. Its nagging phones all start in an empty round, while the others come over 30 s, so nearly all win that first draw, as any new phone would. In virtual time, starting them like the others gave 0.6 and 0.9 turns, against 0.7.

## Earlier results

In two days of 2 million phones that sleep, one that asked every 30 s had 8 turns, and an obedient one that never sleeps 2.2: while phones are scarce many are called back within a round, and so is it.

Without rests more phones come back. `layerfold bench fleet --tls` gave 27,000 check-ins and 51 core-s a round on a busy machine, with the reserve lowered from 2 to 1.75. 0.2.0 had 16,000 and 36, and the target is 50.
The extra ones came from [the benchmark's first rush](come-back-times.md#a-rush).

**What remains.** A phone that is neither caught early nor invited is never reported, so it may have a draw at each aggregator. [It no longer has a turn from each](bugs/a-phone-had-a-turn-from-each-aggregator.md).

## What a stranger can learn

An unsigned token got `bad_token` if its name had been invited, and `not_sampled` if not. Hiding that was not enough: `bad_token` also showed a winning lot, and a losing one
means that the phone did not take part. Now a forged token is called bad by a draw on its own bytes, at the same odds, and a name's past is consulted only after its signature.
The check takes about 0.1 ms, so with many timed tries a stranger might still learn a lot, or that a name was used of late.

## Testing that a stranger cannot make a phone seem early

The first test asked for 2 turns in 6 rounds. It failed in 27 of 200 runs, both with the stranger and without, and a phone that really was early got exactly 2 and so passed it.
In 16 rounds the victim got 6 to 13 turns in 112 runs, and an early phone still 2 in all 56. The test now asks for 4. The draws still differ between runs with one seed.

## The rule in full

A phone that comes before the time it was told is turned away, and told to wait a round at least. The other aggregators hear of it with the next beat, up to 32 phones at a time, and hold it to that too. They hear of as many invited phones, and hold those to their times from the next round. So one that keeps asking is in its first draws and no more, until it waits. That is waived with `invite_s=0`, and from halfway through the invitations while the phones that keep their times are too few to fill a round. A phone that loses a draw may have one at each other aggregator, but about one turn a wait at most.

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

A name in an unchecked token proves nothing, and holding it against the phone would let a stranger bar anyone. So it only makes the server check
the next early token, at most 100 in a window, and a time counts only if it was told to a genuine one.

A keyed schedule would need no memory, but cannot tell a phone that slept through its slot from one that nags, and most phones sleep.

In two days of 2 million phones that sleep, one that asked every 30 s had 8 turns, and an obedient one that never sleeps 2.2: while phones are scarce many are called back within a round, and so is it.

Without rests more phones come back. `layerfold bench fleet --tls` gave 27,000 check-ins and 51 core-s a round on a busy machine, with the reserve lowered from 2 to 1.75. 0.2.0 had 16,000 and 36, and the target is 50.
The model has 17,000 to 20,000, and we did not find what the benchmark adds.

**What remains.** Each aggregator knows only what it said. A phone that asks each of them twice and then waits is in that many draws. A cure needs a signed time that the phone
brings back, which phones of earlier releases do not, or shared state for every check-in.

## What a stranger can learn

An unsigned token got `bad_token` if its name had been invited, and `not_sampled` if not. Hiding that was not enough: `bad_token` also showed a winning lot, and a losing one
means that the phone did not take part. Now a forged token is called bad by a draw on its own bytes, at the same odds, and a name's past is consulted only after its signature.
The check takes about 0.1 ms, so with many timed tries a stranger might still learn a lot, or that a name was used of late.

## Testing that a stranger cannot make a phone seem early

The first test asked for 2 turns in 6 rounds. It failed in 27 of 200 runs, both with the stranger and without, and a phone that really was early got exactly 2 and so passed it.
In 16 rounds the victim got 6 to 13 turns in 112 runs, and an early phone still 2 in all 56. The test now asks for 4. The draws still differ between runs with one seed.

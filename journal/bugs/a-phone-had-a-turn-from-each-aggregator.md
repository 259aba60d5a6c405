# A phone had a turn from each aggregator

**Found by.** A reading of admission.

**How it showed.** A phone kept each server's time with that server, and asked another in each round. So it was never early, and had about as many times its share of turns as there were servers.

**Cause.** Aggregators told each other only of phones that came early.

**Fix.** A beat also tells of up to 32 phones just invited, in `winners`. The others hold those to their times from the next round. A roamer is then early at its next server, and all bar it until it waits.
The 32 that are pooled now come from each beat in turn. Before, the first beats could fill them all.

`python -m benchmarks.admission roaming` has 5,000 phones, a goal of 100 and 150 rounds. An obedient phone had 2.9 or 3.0 turns in each run.

| Servers | A roamer's turns before | Now |
|---|---|---|
| 3 | 8.8 | 3.1 |
| 8 | 21.9 | 0.8 |

**Test.** `tests/simulation/test_recall.py`: `test_a_phone_that_keeps_each_servers_time_does_not_get_a_turn_from_each`, and the next.

**Cost.** Up to about 1 kB more in a beat and in the digest, while a round invites. Aggregators of earlier releases ignore the field.

**Wrong guess.** We had held that no fix exists short of telling every aggregator of every answer. But what is unfair is turns, not draws, and a winner's token has been checked already.

**Weighed.** Holding a winner to its time at once would refuse a phone that lost its invitation, or needs a new ticket, and asks another server in the same round.

**What is left.** A loser may draw again elsewhere until it wins. That gives at most one turn a wait, where an obedient phone wins a little over half of its draws. Beyond about 20 invitations a second, only some winners are told of.

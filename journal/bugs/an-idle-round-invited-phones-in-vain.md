# An idle round invited phones in vain

**Found by.** A model testing masked and private rounds.

**How it showed.** Once nearly all of a fleet rested between turns, the last few phones trained and got receipts in a round that could not reach Q.

**Cause.** Such a round must close, so that turns come back, and admission did not ask whether it could change anything.

**Fix.** If `fleet` less the resting phones is under Q, an aggregator invites nobody until it has seen more phones with a turn than that. A round that might reach Q still invites, and may fall short.

**Test.** `test_a_round_that_may_pass_idle_invites_nobody_until_enough_come_for_q` in `tests/simulation/test_thin_rounds.py`.

**Cost.** Where `fleet` is too low, each aggregator turns away fewer than Q phones for one round.

**Tries and wrong guesses.** Trusting `fleet` outright was rejected. If it were a tenth too low, rounds would idle, and be paid for, while that tenth was turned away.

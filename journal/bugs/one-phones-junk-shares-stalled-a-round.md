# One phone's junk shares stalled a round, or froze its leader

**Found by** a model testing masked rounds and key holders.

**How it showed.** One holder of nine was dead. One phone sealed sound shares for four live holders, and junk for the rest. The sealed round waited until the ninth was back, and `end-round` did not help.
With fifteen holders, one phone's random shares of its scores stopped the leader's event loop until it was fenced.

**Cause.** A bucket [waits for silent holders that could open it](two-paused-holders-cost-a-bucket.md), and a holder did not say why it withheld a share. The wait for a holder that has raised `least_phones` had the same flaw.
And shares that lie on no polynomial give a row for each of 6,435 sets of eight holders. Each row was held against its commitment, at up to 1 ms, and for scores that ran on the event loop.

**Fix.** A holder names the buckets in which a phone's box did not open. Those count as answers, so a bucket waits only if it would have waited had its phones been honest.
A holder that lies about this gains nothing, since a false share already counted as an answer.
A row with few backers is now tried only if its key, figures and blinds are as small as honest sums. Scores are opened on a worker thread, a bucket at a time.

| Core-seconds for one spoiled bucket, in one run | Nine holders | Fifteen |
|---|---|---|
| A layer, before and after | 0.07, 0.004 | 3.5, 0.36 |
| Scores, before and after | 0.15, 0.004 | 6.5, 0.30 |

**Not chosen.** A time limit on the wait would drop honest buckets behind slow holders. A limit on the rows that are tried would let seven liars of fifteen cost a bucket while all holders are up.

**Test.** `test_a_phone_that_seals_junk_to_some_holders_makes_no_round_wait_for_one_that_is_down` in `tests/simulation/test_holder_faults.py`, and `test_junk_shares_do_not_cost_a_commitment_for_each_set_of_holders` in `tests/masks/test_opening.py`.

**Cost.** One more field in a holder's answer. A holder of 0.7.0 does not give it, so the wait ends only as holders are upgraded.
By reasoning, a phone can choose errors that keep many rows small. The work is then at most that of the table's first figures, and off the event loop.

# A close forgot an invitation that nobody had heard of

**Found by.** A model checking a record of requests under load.

**How it showed.** An aggregator invited a phone, took its whole body and was lost, all between two of its beats. Every other invited phone was counted, so the round was sealed at the fence, and the phone heard `stale`.

**Cause.** After a fence, a close [waited only while fewer phones were counted than invited](body-between-beats-missed-the-close.md). The number invited comes from beats, so it lacked the lost aggregator's last invitations.

**Fix.** A close also waits if the lost aggregator had invited anyone in the round, since it may have invited one more. So that this is always known, each aggregator's first invitation of a round is answered only after a beat has landed.

**Test.** `tests/simulation/test_arrived.py`: `test_a_close_waits_for_a_phone_that_a_dead_aggregator_had_just_invited`. Each of its two cases fails without one half of the fix.

**Cost.** One more ledger write for each aggregator in each round, which its first invitations wait for. A round in which every phone returns now also waits its 2 × `flush_s` after a loss.

**Tries that failed.** Waiting after every fence is less code. It also held rounds for an aggregator that had invited nobody, and broke the time limits of eleven tests. A beat for each invitation would cost a ledger write for each.
Our first version waited for the beat before it made the invitation. A crowd was then all invited by the time each asked whether it was among its maker's first, so none was asked to compare two versions. `test_a_crowd_that_checks_in_at_once_has_its_first_phones_compare` shows that.

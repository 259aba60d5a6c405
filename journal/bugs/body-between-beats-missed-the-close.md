# A body that came after its aggregator's last beat missed the close

**Found by.** A model checking a record of requests.

**How it showed.** An aggregator read a whole body and froze 0.1 s later. The leader sealed 0.1 s after fencing it, and the client heard `stale`. With the freeze a second later, the close waited and the phone was counted.

**Cause.** A close waited only for the phones that a fenced aggregator's last beat named.

**Fix.** It also waits its 2 × `flush_s` while fewer phones are counted than were invited, unless that aggregator had said that it was done with the round. That covers bodies that lay unread in its sockets too.
A model trying to break this found that with `fence_after_s` over `flush_s` the seal came before the fence, and so before that wait began. A close now gives a member that has not finished at least the time to be fenced.

**Test.** `tests/simulation/test_arrived.py`: `test_a_phone_whose_aggregator_died_before_a_beat_could_tell_of_it_may_send_again`.

**Cost.** Some invited phones nearly always stay away. So a round is seldom sealed within 10 s of the loss or the stop of an aggregator, and takes late uploads meanwhile.

**Tries and wrong guesses.** Waiting after every fence was simpler, and held rounds in which no phone could have been left out. A beat at each body's arrival would only narrow the gap, at a ledger write for each.

# A rush after the deadline overfilled a private bucket

**Found by** a model testing masked rounds and budgets.

**How it showed.** A masked round under a budget had room for 250 of a maker's phones, and was short of its quorum at the deadline. Then 450 invited phones uploaded at once. All got receipts, and all were dropped as `too_long`. `status` blamed a hostile phone.

**Cause.** While a due round is not enough, `Book.maker_limit` lifts the maker's share, which could otherwise keep the round open for ever. It lifted the room in the maker's sums with it.

**Fix.** Only the share is lifted. The room could now keep a round open in its place, if `goal` were under a quorum for each layer. So terms give every maker room for as many phones as close the round, however they spread over the layers, also in the one bucket of stand-ins.

**Test.** `test_a_rush_after_the_deadline_gets_no_more_receipts_than_its_sum_has_room_for` in `tests/simulation/test_noised.py`, and the test after it for the room.

**Cost.** Phones past the room get `maker_full`, as they do before the deadline. The first fix also [stranded a round that 0.7.0 had opened](old-rooms-stranded-a-private-round.md).

# Rooms that 0.7.0 drew up stranded a masked private round

**Found by** a model testing [the fix for a late rush](a-late-rush-overfilled-a-private-bucket.md), which caused it. No release had it.

**How it showed.** One maker's phones trained one layer each of four, with a goal of 40 and a quorum of 30. The servers were upgraded after ten receipts. The round stayed at 50, and every phone heard `maker_full`. Only `end-round` freed it, and that applied none of them.

**Cause.** That fix keeps a maker's room after the deadline, and so draws up rooms that suffice to close a round. Release 0.7.0 draws up smaller ones, and counts on lifting them.

**Fix.** While a due round is short, a room is at least the number of phones that closes it. That changes nothing under this release's terms.

**Test.** `test_a_round_whose_rooms_an_older_release_drew_too_small_still_reaches_its_quorum` in `tests/simulation/test_noised.py`.

**Cost.** In that one round, a rush can still overfill a bucket, as it can on 0.7.0. The other choice was a round that is certain to lose every update.

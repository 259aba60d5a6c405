# A private turn's comparison took the room to train

**Found by.** A model testing the phones on small disks.

**How it showed.** A phone whose private turns fitted its disk sent zeros in a round with a comparison.

**Cause.** A private turn fetches both versions before it reads any text. Its deltas then found no room, and that failure is hidden like any other.

**Fix.** On a full disk the turn deletes the compared versions, trains again, and sends blank scores for them. Comparing first was weighed, and could take the time that a slow phone needs to train.

**Test.** `tests/phone/test_saved_state.py::test_a_private_turn_gives_up_its_comparison_for_the_room_to_train`.

**Cost.** The steps before the failure are taken twice.

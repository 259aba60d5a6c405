# One key holder could stop every masked round

**Found by.** A model testing the fixes to key holders, one of which caused it.

**How it showed.** One holder of nine listed other keys for the makers, and nobody was invited from the next round. With that holder dead, rounds went on.

**Cause.** [A key needed every holder that answers](three-empty-holders-lost-a-makers-updates.md), so each had a veto.

**Fix.** That holds only for a new key. For one of the last terms, a holder that lacks it counts among the two that may be down.

**Test.** `tests/simulation/test_holder_faults.py::test_two_holders_that_stop_listing_a_key_in_use_do_not_stop_its_phones`.

**Cost.** Such a holder is one of the four that may be lost, as a dead one is. One holder can still keep out a new key, and so a model's first masked round.

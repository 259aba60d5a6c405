# Two shut buckets of scores stopped a masked round for good

**Found by.** A model that [split each maker's scores into several buckets](one-phone-turned-its-makers-verdict.md), when a simulated fault test stalled. It was not run on real servers.

**How it showed.** Holders dropped a maker's key after their votes, and withheld two buckets of scores. The round waited for them without end. By the code, two makers' buckets did the same in 0.5.0.

**Cause.** The first bucket that stayed shut raised at once, so only it was asked of all holders and settled. The second then raised, and the next try began from nothing. Layers already gathered theirs.

**Fix.** `opening.each_of` gathers them for scores too, with a budget and without.

**Test.** `tests/simulation/test_holder_faults.py::test_so_does_one_that_they_drop_after_their_votes`.

**Cost.** None.

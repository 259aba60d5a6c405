# Commits of uneven length kept phones out, and shrank rounds

**Found by.** A new seed of the simulation, and then a model testing overload on real servers.

**How it showed.** A first round counted 254 of 600. With writes of 3 s at the median, whatever their size, the slowest 1% of phones waited 32 to 75 s from their first try, and one cluster counted 40% of its phones.

**Cause.** The door excused at most 3 s of a commit, and rationed the rest, though fewer updates could not shorten it. The pace counted each knock of a refused phone, so it invited fewer, and the small commits never showed the door its mistake.

**Fix.** [A window](../window-of-commits.md), and a pace that counts a phone once. In eight such clusters the slowest 1% waited 10 to 24 s, and 94% or more were counted.

**Test.** `test_commits_of_uneven_length_leave_a_first_round_whole` and `test_commits_of_1_to_7_s_leave_a_first_round_whole` in `tests/simulation/test_capacity.py`, and `tests/aggregator/test_commits.py`.

**Cost.** With a quarter of the storage, on real servers, the line outside is half as long again.

**Tries.** Counting each phone once, with the old door, left rounds of 1 to 7 s as starved as before. The others are in the window's entry.

# Five new nodes never became ready

- **Found by** [a benchmark](../between-sites.md), once, with no logs kept. Over 600 plain starts did not repeat it. `experiments/fresh_starts.py --faults`, which freezes and restarts nodes during the founding, showed the same symptom in one start of 13. Whether the first had this cause is not known.
- **How it showed.** Four nodes said "a new cluster needs every node", and the fifth "no ledger majority", for good.
- **Cause.** Three founders had a quorum for a moment, and one read the ledger. Another was killed before any had served, so the rest founded anew. A founder looked for that only until its first read.
- **Fix.** It looks until it has served. The next 34 such starts all became ready.
- **Test.** `test_a_founder_that_had_a_quorum_for_a_moment_stops_once_the_others_have_founded_anew`, in `tests/storage/test_sound_majority.py`.
- **Cost.** None.

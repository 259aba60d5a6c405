# A thin first round blamed honest makers

**Found by.** A model testing learning, with a small network on real servers.

**How it showed.** After a first round of two phones, `status` said that both makers claimed 1,000 times the other's examples.

**Cause.** Two phones are too few to vote, so the usual examples were still 0.

**Fix.** Nobody is named until they are known.

**Cost.** None.

**Test.** `test_a_round_too_thin_to_vote_blames_no_maker_for_its_examples`, in `tests/learning/test_changes.py`.

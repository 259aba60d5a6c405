# A line built up behind a commit that grew with its updates (in part open)

**Found by.** The simulation, in one seed of seven.

**How it showed.** With half the storage that is needed, a first round's p99 was over 8 s in 11 seeds of 40, and up to 19.7 s (`journal/experiments/commit_swings.py half 0 39`).

**Cause.** Traces showed two. The door remembered only the cheapest commit, so one that was a little cheaper made it forget a small one, which was its evidence that time grows. And it judged only when a commit ended, when the next had already filled.

**Fix.** It remembers every size that was nearly the cheapest. Once two unlike sizes cost the same for each update, no more may wait than 5.3 s would store. Now 4 of the same 40 seeds pass 8 s, at 8.1, 10.7, 14.8 and 16.1. The first change alone took seeds 0 to 19 from 7 to 6. Rationing from twice the size as well gained nothing. Two other rules for ending the rationing each failed an older test: one was slow to lift it after a fault, and one lifted it at any small gain. So that rule is as it was.

**Test.** `tests/aggregator/test_commits.py`. What is left is an expected failure in `tests/known_issues/test_servers.py`, and so is the round that shrinks when every commit takes 7 s: there the ration grows by 8/7 for two commits, since it must allow for time that grows.

**Cost.** None seen. Those two tests fail on other seeds than CI's, in 3 runs of 20, and in 4 before. No real cluster was measured.

# A line built up behind a commit that grew with its updates (in part open)

**Found by.** The simulation, in one seed of seven.

**How it showed.** With half the storage that is needed, a first round's p99 was over 8 s in 11 seeds of 40, and up to 19.7 s (`journal/experiments/commit_swings.py half 0 39`).

**Cause.** Traces showed two. The door remembered only the cheapest commit, so one that was a little cheaper made it forget a small one, which was its evidence that time grows. And it judged only when a commit ended, when the next had already filled.

**Fix.** It remembers every size that was nearly the cheapest. Once two unlike sizes cost the same for each update, no more may wait than 5.3 s would store. Now 4 of the same 40 seeds pass 8 s, at 8.1, 10.7, 14.8 and 16.1. The first change alone took seeds 0 to 19 from 7 to 6. Rationing from twice the size as well gained nothing. Two other rules for ending the rationing each failed an older test: one was slow to lift it after a fault, and one lifted it at any small gain. So that rule is as it was.

**A second fix.** A server whose small commits queue behind another's cannot see that time grows, and even took their like times for proof that it does not. Beats now say who has seen it grow. If half have, no server believes in flat times, and each lets only as many wait as its last two commits would have stored in 5.3 s. Of the same 40 seeds one passes 8 s, at 10.6. Without the rule on flat times three did, at about 16.
Also believing one commit that was far larger and longer than the one before left that seed as it was, and one of twenty new ones at 9.2 s, so it was not kept.

**When every commit takes 7 s,** the ration grew by 8/7 for two commits, and invitations stayed low. A round of 600 counted 382 if that began late. The door now takes the steepest slope that recent commits of like length allow, and grows as far as that stays within 8 s. With such commits from the start, 40 seeds count 587 to 609. A first try, which waited for four commits and left the invitations alone, counted 164.

**Test.** `tests/aggregator/test_commits.py`, and the last tests of `tests/simulation/test_capacity.py`. The one seed is an expected failure in `tests/known_issues/test_servers.py`: there neither server has its evidence before two large commits have filled.

**Cost.** None seen. Those two tests fail on other seeds than CI's, in 3 runs of 20, and in 4 before. No real cluster was measured.

**Still open after [the four splits](../four-splits.md).** The seed that showed it stopped doing so, which looked like a fix, and was only a reshuffle. The p99 was 8 s or more in 5 of 200 seeds on 0.6.0, at worst 13.4 s. It now is in 4 of 500, at worst 19.6 s (seed 288). The median is 5 s in both.

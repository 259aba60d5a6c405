# A line built up behind a commit that grew with its updates (in part open)

*[A window](../window-of-commits.md) has since replaced the rules below.*

**Found by.** The simulation, in one seed of seven.

**How it showed.** With half the storage that is needed, a first round's p99 was over 8 s in 11 seeds of 40, and up to 19.7 s (`journal/experiments/commit_swings.py half 0 39`).

**Cause.** Traces showed two. The door remembered only the cheapest commit, so one that was a little cheaper made it forget a small one, which was its evidence that time grows. And it judged only when a commit ended, when the next had already filled.

**Fix.** It remembers every size that was nearly the cheapest. Once two unlike sizes cost the same for each update, no more may wait than 5.3 s would store. Now 4 of the same 40 seeds pass 8 s, at 8.1, 10.7, 14.8 and 16.1. The first change alone took seeds 0 to 19 from 7 to 6. Rationing from twice the size as well gained nothing. Two other rules for ending the rationing each failed an older test: one was slow to lift it after a fault, and one lifted it at any small gain. So that rule is as it was.

**A second fix.** A server whose small commits queue behind another's cannot see that time grows, and even took their like times for proof that it does not. Beats now say who has seen it grow. If half have, no server believes in flat times, and each lets only as many wait as its last two commits would have stored in 5.3 s. Of the same 40 seeds one passes 8 s, at 10.6. Without the rule on flat times three did, at about 16.
Also believing one commit that was far larger and longer than the one before left that seed as it was, and one of twenty new ones at 9.2 s, so it was not kept.

**When every commit takes 7 s,** the ration grew by 8/7 for two commits, and invitations stayed low. A round of 600 counted 382 if that began late. The door now takes the steepest slope that recent commits of like length allow, and grows as far as that stays within 8 s. With such commits from the start, 40 seeds count 587 to 609. A first try, which waited for four commits and left the invitations alone, counted 164.

**Test.** `tests/aggregator/test_commits.py`, and the last tests of `tests/simulation/test_capacity.py`. In the one seed that was left, neither server had its evidence before two large commits had filled.

**Cost.** None seen. Those two tests fail on other seeds than CI's, in 3 runs of 20, and in 4 before. No real cluster was measured.

**Still open after [the four splits](../four-splits.md).** The seed that showed it stopped doing so, which looked like a fix, and was only a reshuffle. The p99 was 8 s or more in 5 of 200 seeds on 0.6.0, at worst 13.4 s. It now is in 4 of 500, at worst 19.6 s (seed 288). The median is 5 s in both.

## A third fix

In the trace of seed 288, a server's commits went from 4 updates in 1.5 s to 8 in 2.6, 9 in 3.0 and 21 in 6.0. It still saw no growth. Its only evidence was two *cheapest* commits of unlike size, and one that queues behind another server's is never the cheapest.

1. **Three full commits in a row that grow longer, and no cheaper for each update, are evidence too.** Each must be a tenth longer than the last, so storage that merely turns slow, which is one step, does not count.
2. **That evidence is kept** until a commit is cheaper, not full or flat. When it lapsed with the next commit, seed 288 still had 12.8 s.
3. **A third of the servers are believed,** and not half. A server whose own commits all hold one update has no evidence, and it got every phone that the other two kept out.

Cells are the longest wait in a round's first 48 s, from [`commit_seeds.py`](../experiments/commit_seeds.py). The rules were made on seed 288 of the first column, and the third on seed 2 of the last.

| Servers, and the share of the storage needed | Two, a half: 200 seeds | Four, a half: 30 seeds | Three, 30%: 30 seeds |
|---|---|---|---|
| Before | 1 over 10 s, at worst 20.4 | 7 over 10 s, at worst 18.7 | 7 over 20 s, at worst 26.0 |
| With 1 and 2 | None, 8.7 | None, 9.0 | None, 19.1 |
| And 3, which changes only the last | | | None, 13.5 |

**Cost.** None was seen. Twelve rounds whose full commits took a lognormal 3 s counted the same phones with 1 and 2 as without. Rule 3 lets one server with a slow processor make two others cautious while their commits are long. We did not measure that.

**The wall.** The door's only evidence is a commit that has ended, and by then the next has filled. With a third of the storage, that second commit alone takes about 10 s. A window that starts small would bound it, but that is [the slow start](../longer-commits-first.md#one-cause) which cost sound clusters half of a short round. `tests/known_issues/test_servers.py` has the case.
The limit of 5 s in two older tests is also near the median for half of the storage: with `LAYERFOLD_SEED=70001` both have 5.4 s, before this fix and after.

# Longer commits before a smaller round

Release 0.4.0 held every commit to 1.3 s, by [a rate at the door](door-of-commits.md). A study of scale found two failures. With nothing wrong, short rounds counted
1,726 of 3,600 phones. And one run of a prototype in which commits store their own sums stayed near 6 updates a second for 50 s, where 100 were offered.

Real runs here had four cores of a busy machine. *Model* figures are single runs of `python -m benchmarks.admission`, and `experiments/short_commits.py` plays the old rules in that model.

## One cause

The door's rate was what the last commits had stored, times the root of 1.3 s over their duration. That measures the door itself, and not storage.

**The slow start.** The study's run counted 2,339 of 3,600 here, at 4, 13, 17, 25, 26, 30, 32, 33 and 40 a second in successive ten seconds. Traces of the door in like runs showed why.
A round's first commit holds the one quickest phone. If that takes 0.39 s, the door, which had no limit, falls to 1.2 a second. It then grows by a root a commit, through an average over four.
With commits of 0.4 s and idle storage it took 36 s to reach 50 a second. Meanwhile the pace of invitations took the refusals for overload and fell to 11 a second, and the line made trips look so long that invitations stopped early.

**The collapse** is the same rule with a commit that takes about 1.3 s whatever it holds, as on a machine with a load average of 60. The root is then 1, so the rate stays wherever the first commits left it.
Eight busy loops on the same cores did not show it, since commits took only 0.6 s. Padding every commit to 1.25 s did: 1,686 of 8,000 were counted, at 2, 5, 6, 8, 10 and 10 a second. The study's run had counted 1,903.
The allowance for a commit's fixed part did come on, and gave a growth of about 4% a commit.

**Own sums alone do not help,** because the door keeps commits too small for sums to be worth it. With a site dark (`python -m benchmarks.dark_site`, goal 3,125, single runs):

| | Counted | Committed for a byte uploaded | Wait p99, s |
|---|---|---|---|
| 0.4.0 | 1,708 | 1.08 | 3.3 |
| With the prototype's own sums | 1,893 | 0.58 | 3.0 |
| And no door, commits 1.5 s apart | 3,134 | 0.38 | 3.4 |
| And no door, 0.5 s apart | 3,127 | 0.50 | 4.3 |

## The rule

A commit's bytes now have a ceiling, and commits never overlap. So with no control at all, slow storage makes each commit longer, the next one larger and each update cheaper, until they keep up.
The door need only ask whether that ends somewhere bearable.

1. **Open** while one of the last two commits, scaled from its bytes to the ceiling, would take at most 8 s. One quick commit of one update shows that, so there is nothing to grow from, at the start or after a fault.
2. **Rationed** otherwise, by the old rule, but to 0.7 s over the quickest commit and not to a fixed 1.3 s. The burden of proof has turned: time counts as fixed until a smaller commit has been quicker, so no duration makes the root 1.
3. **Shut** while a commit has stalled.

The limit on invitations outlasts the last refusal only by as long as the refusals went on, and ends at once with the first case. Before, it lasted until a whole round had kept nobody out.

A commit starts 2 s less the last one's duration after the last began, or after `commit_interval_s` if that is sooner (`counting/cadence.py`). [Early commits](early-commits.md) have gone, since by the table they cost a third more bytes and lengthen the tail.

## What failed

| Tried, in the model | Result |
|---|---|
| The fixed part is the quickest of the last eight commits | It rises with the load: a p99 of 7 to 8 s where the old door had 3.5. |
| No limit once recent commits are quick | A standing line came in at once. With float32 bodies, which take 18 s to arrive, the p99 was 128 s. A line is now always let in at a rate, which in the first case is generous. |
| Ration to 80% of what was stored, for a shorter tail | With commits of 2.5 s at any load it latched, and counted 903 of 5,000. Any factor under 1 on a door's own throughput can. |
| Invite 1.2 times what is let in, not 1.5 | The same latch by way of the pace: 1,552. |
| Aim at twice the quickest commit | On a tenth of the storage the first commits were already large, and one wait was 490 s. |
| No rule for commits of 5 s at any load | 156 of 1,000: a root of 1.07 never takes one update to two. A test over fixed times found it. Four commits of like duration, some with twice the updates of others, now also open the door. |
| That rule at any duration | Servers that queue behind each other have like durations too, and the p99 was 5.9 s. It applies from 2.5 s. |
| Fully open whenever bytes are at the ceiling | If time still grows with updates, commits reached 22 s. While commits are long, the rate is now held to what would take 8 s even then. |

We had guessed that the link's door had a part in the two failures. No trace showed it shut.

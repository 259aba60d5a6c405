# Longer commits before a smaller round

Release 0.4.0 held every commit to 1.3 s, by [a rate at the door](door-of-commits.md). A model testing at scale found two failures. With nothing wrong, short rounds counted
1,726 of 3,600 phones. And one run of a prototype in which commits store their own sums stayed near 6 updates a second for 50 s, where 100 were offered.

Real runs here had four cores of a busy machine. *Model* figures are single runs of `python -m benchmarks.admission`, and `experiments/short_commits.py` plays the old rules in that model.

## One cause

The door's rate was what the last commits had stored, times the root of 1.3 s over their duration. That measures the door itself, and not storage.

**The slow start.** That short round counted 2,339 of 3,600 here, at 4, 13, 17, 25, 26, 30, 32, 33 and 40 a second in successive ten seconds. Traces of the door in like runs showed why.
A round's first commit holds the one quickest phone. If that takes 0.39 s, the door, which had no limit, falls to 1.2 a second. It then grows by a root a commit, through an average over four.
With commits of 0.4 s and idle storage it took 36 s to reach 50 a second. Meanwhile the pace of invitations took the refusals for overload and fell to 11 a second, and the line made trips look so long that invitations stopped early.

**The collapse** is the same rule with a commit that takes about 1.3 s whatever it holds, as on a machine with a load average of 60. The root is then 1, so the rate stays wherever the first commits left it.
Eight busy loops on the same cores did not show it, since commits took only 0.6 s. Padding every commit to 1.25 s did: 1,686 of 8,000 were counted, at 2, 5, 6, 8, 10 and 10 a second. The prototype's run had counted 1,903.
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

## Results

With a site of three dark, old and new in turn on seeds 1 to 3, all verified. The goal is 3,125. The new runs have own sums too.

| | Counted | Wait p99, s | Longest, s | Uploads kept out | Close, s |
|---|---|---|---|---|---|
| 0.4.0 | 1,744; 1,498; 1,694 | 3.1; 3.4; 3.6 | 4.7 | 8,582 at least | 6.8; 5.5; 6.2 |
| **Now** | 3,128; 3,126; 3,143 | 2.97; 3.02; **5.02** | 6.3 | 0; 14; 254 | 4.8; 4.7; 5.4 |
| Now, with storage links of 25 Mbit/s and not 82 | 3,153 | 11.5 | 13.1 | 667 | 17.1 |
| 0.4.0 with all sites up | 2,830 | 3.4 | 4.5 | 9,296 | 3.6 |

So the goal and the close are met, and **the p99 of 3 s in only one run of three**. The machine's load average was 45 as the worst one ended, and that run was not traced. The same seed, traced later, had 3.06 s.
There is little room. At a wave's crest a commit is 4.3 MB, and with a third of the nodes down it is sent three times over, which is 1.1 s of the aggregator's link. A phone may wait for two.
In a traced run the p99 was 2.5 s at the server and 2.97 s at the phone. Requests are therefore no longer heard in batches while commits are long, and the median went from 1.7 or 1.8 s to 1.6 in two runs of the three.
With [a duplicate no longer holding up its commit](dark-site-on-machines.md), the three seeds gave 2.81, 3.04 and 2.94 s.

The short round that showed the slow start now counts 3,606 of 3,600, at 11, 46 and 57 a second in its first three ten seconds. With commits padded to 1.25 s, 8,015 of 8,000 are counted, at 10, 97 and 105 a second, with a p99 of 2.5 s.

The cases of `benchmarks.admission_links`, first rounds, side by side, once each. Cells are phones counted of 1,500, and the p99 in seconds. A first try ran four clusters beside tests on the same cores. It had p99s of 6 to 9 s, old and new, and was set aside.

| | `storage` | `slow-aggregator` | `shared-link` | `link` |
|---|---|---|---|---|
| 0.4.0 | 1,501 at 9.1 a second, 4.3 | 1,504, 2.5 | 894, 4.4 | 194, 2.0 |
| Now | 1,501 at 12.4 a second, 3.8 | 1,502, **3.2** | 1,372, **4.9** | 195, 1.7 |

Under `layerfold bench --flood 3000`, two rounds of 1,000 counted 968 and 976, with a p99 of 2.1 and 2.0 s. 0.4.0 counted 995 with 3.0 s, and 638 with 14.5 s in a run that shared its cores.
The case `minority`, and the benchmark's overload of float32 downloads, were not run again.

The door and the commits' timing by themselves, in the model, with sums under both rules. Cells are first rounds: counted, and the p99.

| Storage carries, of the bodies | 2/3 | 1/2 | 1/3 | 1/5 | 1/10 | 1/3, float32 | All, in commits of 2.5 s; goal 30,000 |
|---|---|---|---|---|---|---|---|
| Old | 5,004, 3.0 | 3,771, 3.0 | 2,289, 3.5 | 1,441, 4.5 | 817, 8.6 | 2,940, 3.2 | 4,207, 5.0 |
| New | 5,002, 4.8 | 5,004, 8.3 | 3,538, 10.5 | 1,592, 7.1 | 800, 10.4 | 5,001, 4.7 | 30,047, 4.5 |

## Costs

- Receipts wait longer wherever that fills a round. At a third of the storage the door swings between open and rationed, and a tenth of on-time phones work in vain.
- Where longer commits save nothing, the p99 is worse, since commits no longer come early: 5.5 s for 3.5 on a third of the storage, and 13.8 for 10.2 on a tenth. A resend after a server's loss takes 4.8 s on average, for 3.3.
  In the second such round with float32 bodies, phones wait 68 s at the door, for 3, because the last round's limit is forgotten sooner.
- On a half-full link the p99 is about 2 s, where early commits gave 0.9.
- The ceiling is taken to be 0.45 of the running sums in every kind of round. Float32 commits pass that, and the door then finds out a commit or two later. Masked rounds were not measured.

## When time grows and bytes do not

Rule 1 took a full commit for proof that a larger one takes no longer. That is false when the time is each update's own, as on a busy processor. Two tests of 0.4.0 play just that, on a model so small that every commit is full.
Their commits swung between 1 and 15 s, with a p99 of 22.5 s against limits of 5 and 8. For a while their mock hid the fullness. It is now as it was, and the door looks for itself:
**it rations once a full commit has four times the updates of one that was nearly as cheap for each.** That ends with a commit that is 1.4 times cheaper, one that is not full, or flat times.

| Tried, with half the storage needed | First round's p99 by seed, s |
|---|---|
| The median slope of time over updates, between recent full commits | 12, 16, 16, 16, 14. Two servers queue on one link, so small commits are often slow too. |
| The cheapest of the last 32 | 6.5, 12.8, 13.8, 15.5, 6.8, 4.9. Rationing pushed the evidence out of the window. |
| **The cheapest, kept until it is refuted** | 3.9, **19.7**, 4.1, 3.4, 5.4, 4.3, 5.0 |

Second rounds had 3.4 to 5.9 s. The tests use the first seed. The second is a miss, which we did not trace. Commits that turn slow at any size, to 2 or 4 s or once to 7, fill the round in the same time as before.
If all turn to 7 s, 378 of 600 are counted, with the rule and without it. Lean commits are seldom full: none of 210 was in a private round of small updates, nor any [on separate machines](dark-site-on-machines.md).

## It is not smaller

Admission and the measure of commits are 1,831 lines, and were 1,768. A third of them keep promises about lots, makers and come-back times. We took each of the other large rules out in turn
(`experiments/admission_without.py`), and every one was missed:

| Without | Case | With it | Without it |
|---|---|---|---|
| The flight | A third of the CDN needed | 2,210 counted | 494 |
| The next round's aim | The same behind an unnamed cache, second round | 1,554 | 133 |
| The link's test for slow phones | Float32 phones three times as slow | 3,769 | 199 |
| The pace | A third of the upload link | 100% of on-time phones counted | 27% |
| The fit of trips | A round of three minutes | 99% of them | 91% |

The flight is a slow start behind a CDN. Behind a sound one it cost nothing: rounds took 452 and 449 s with it, and 454 and 460 s without.

## After every server restarts

A round that was a few phones short could run to its deadline. The only trips that new processes saw had the outage in them, so the median passed `phone_s`, and vanished phones were taken for a queue.
Those processes also dated the round's invitations as if the last had just gone out. Such a trip now counts as half of `phone_s` at most, and a finished schedule is dated from the round's start.
In the model, after outages of 5, 40 and 100 s, the worst of three rounds needed 83, 137 and 613 s more, and now 54, 29 and 26 s.

## Several models

`Commits` needs no estimate of a shared link, only its own commits' bytes and times. So each model can have its own, with its own `Pace`, and a busy model lengthens its own commits and has at most one under way.
`Link` and `Headroom` belong to the process. None of that has been tried.

# Commits of uneven length, and phones that keep knocking

**Problem.** [Across sites a model was starved.](bugs/a-model-was-starved-across-sites.md) The door of commits lowers its ration while commits take 0.7 s more than the quickest one.
Round trips and other models make a commit's time uneven, so the quickest was only lucky, and the ration fell for ever. Then [a full-size round](full-size-across-sites.md) showed that each refusal is dear, and comes back every second.

## Which commits may be long

The door must tell two cases apart from nothing but sizes and times. In one, fewer updates would not help. In the other storage is too small, and they would.

`python -m journal.experiments.uneven_commits` plays both in virtual time. The first three columns are rounds that counted under 500 of 600, with lognormal commits of that median and sigma, on seeds 0 to 7.
The last two are the p99 of receipts in seconds, on four seeds, in a model whose commits have no ceiling.

| Rule | 1.1 s, 0.7 | 1.5 s, 0.4 | 3 s, 0.4 | A tenth of the storage, 3 servers | Half, 16 servers |
|---|---|---|---|---|---|
| As it was | 7 | 6 | 7 | 9.8 to 15 | 12 to 13 |
| Aim at twice the mean, up to 5.3 s, unless times and sizes correlate over 0.75 | 0 | 0 | 4 | 10 to **95** | 12 to 20 |
| Up to 3 s, correlation 0.5, and quicker growth | 0 | 0 | 6 | 11 to **74** | 12 to 17 |
| That, but not before the fourth commit | 0 | 0 | 6 | 9.8 to 17 | 12 to 17 |
| And eight commits over 2.5 s that correlate under 0.3 count as flat | 0 | 0 | 1 | 9.8 to 17 | 12 to 17 |

The long waits came from excusing a round's first commits, before there was any evidence.

**We took the last row for a cure, and 32 other seeds said not:** 7 of 80 rounds still starved. Their traces showed an aim well above the commits, and sizes that did not grow.
A standing line keeps the ration on, and the pace of invitations follows the ration down. So commits well within their excuse now open the door and lift the pace, and the quicker growth has gone again.

| On seeds 16 to 31 | 1.1 s, 0.7 | 1.5 s, 0.4 | A tenth, 3 servers | Half, 16 servers |
|---|---|---|---|---|
| The last row above | 2 | 5 | 9.8 to 17 | 12 to 17 |
| **Chosen, with the longer waits below** | 0 | 2 | 11 to 34 | 14 to 26 |

The two that were left correlate by chance for their first 20 commits. That is half of a round of 100 s, and the next round is whole. [A later rule](#first-commits-that-correlate-by-chance) mended those two, but [a new seed showed another](final-check-of-0.7.0.md#what-failed).

**The price** is paid where many servers share too little storage. Each sees times that its own sizes do not explain, so all of them aim at 3 s, and the slowest receipts wait about half as long again.
We prefer that to a model that starves on sound hardware.

## First commits that correlate by chance

The traces of both rounds were alike. As a round's uploads begin, its commits grow, and in these the third or the fifth happened to be long. The ration then held every commit to a few updates, so nothing ever put that one to the test again.
And the excuse was all or nothing: at a correlation of 0.51 the door went back to the luckiest commit.

| Rule | The two rounds, of 600 | A tenth of the storage, p99 on nine seeds |
|---|---|---|
| As it was | 476, 319 | 11 to 45 s |
| Above 0.5, excuse what the line through the commits gives for one update | 608, 609 | **90 to 112 s.** There one update takes 1 s by itself, and was excused as fixed. |
| What it gives for no update | 608, 607, but a round of 1.1 s and 0.7 fell from 606 to **317** | As it was, on each seed |
| **And a correlation that rests on the largest commit alone counts as none** | That round has 608 | As it was, on each seed |

Those rounds shaped the rules, so we then took 45 new seeds of a harsher kind, with a median of 1.5 s and a sigma of 0.7. Before, three counted 250 to 353. Now one counts 480. Its commits really took 5 s or more six times, once 12 s, and the door is meant to shut for those.
[`commit_seeds.py`](experiments/commit_seeds.py) plays any of these.

## A refusal that comes back every second

A phone's waits double only once it has tried every server. With 18 of them and one home, it knocked each second for a minute and a half, and each knock was a look-up, a tunnel and two handshakes.
The home sees every knock, so it now sets the wait: 1 s twice, and then half as long again each time, up to 8 s. Apps of 0.6.0 obey that too.

[`shared_link.py`](experiments/shared_link.py) puts five models' real doors on one link, which their commits share. Its bodies arrive at once, and nothing holds invitations back.
Cells are the share counted, refusals for each phone counted, and the p99 in seconds. They are the worst of six seeds, but the mean for refusals. Commits here also waited 0.4 to 1.2 s.

| MB/s of the link | 50 | 35 | 20 |
|---|---|---|---|
| As it was | 99%, 2.0, 14 | 79%, 26, 15 | 24%, 282, 38 |
| Only the longer waits | 99%, 0.8, 15 | 78%, 4.8, 15 | 25%, 51, 38 |
| Only the excuse | 99%, 2.0, 14 | 78%, 26, 16 | 24%, 283, 38 |
| Only [a server's models judged together](experiments/models_judged_together.patch) | 98%, 1.7, 15 | 79%, 26, 16 | 24%, 285, 38 |
| No door | 100%, 0, 14 | 100%, 0, 23 | 100%, 0, 45 |

We had expected most from judging the models together, by whether the server could store all of their full commits in 8 s. It gained nothing there, since the door is open anyway wherever that holds.
With commits that wait a lognormal 1.35 s it raised the worst model from 32% to 86% at 50 MB/s, but the excuse alone reached 96%. So it was not kept.

The last row is uncomfortable. Where commits have a ceiling, the door buys little shorter waits with most of the phones. It stays for [the cases with none](longer-commits-first.md#when-time-grows-and-bytes-do-not), and because bodies that wait hold memory.

## Far nodes are not late

A write to a storage node was late after five times what the first sound nodes took, or twice if it always lagged. The first are those in the writer's own site.
One connection moves 2 to 4 MB in a round trip, so a node 50 ms away needs 0.3 s for a piece of 10 MB, against 0.05 s next door. Twelve aggregators passed far nodes over 91 times in three minutes.
With a site dark, each such node lowers k from 4 to 3 or 2, so a commit sends 4.3 or 6 times its bytes and not 3.5. A write's allowance now includes its distance, up to a round trip of 80 ms. We did not time this by itself.

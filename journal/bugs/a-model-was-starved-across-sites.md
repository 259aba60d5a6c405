# A model was starved across sites

Found by a model measuring 32 models on separate machines, at commit `4d1676bd`. No update was lost or counted twice.

## How it showed

[The run](../where-the-time-goes.md#on-separate-machines) had 167 phones a second, on four live aggregators in two sites 50 ms apart. Three of the 32 models fell behind and never caught up.

| Model | Counted | Refused as `stale` | Receipts that took over 30 s |
|---|---|---|---|
| `m1`, whose goal was 4,345 | 1,030 | 3,182 | 331 |
| `m8` | 890 | 296 | 149 |
| `m11` | 595 | 171 | 143 |

The slowest receipt took 145 s, and those that were slow had sent their bodies two or three times. `m1` was already behind when an aggregator lost its power, and that aggregator was home to none of the three.
Each of the three had taken over from a home in the dark site. So had other models, which kept up.
The two aggregators whose metrics we read had each refused 13,000 requests as `overloaded`. On `m1`'s home a commit took 1.1 s on average, and 57% took 1 to 2 s.

## The cause

The door of commits rations uploads when a commit takes 0.7 s more than the quickest one. It assumes that fewer updates will shorten the next commit, and lowers the ration until they do.
Here a commit's time is round trips, and queueing behind other models. So the quickest commit was only a lucky one, the usual one stays too long, and the ration keeps falling. With one home, the phones have nowhere else to go.
[The door's tests](../longer-commits-first.md) give every commit the same time, or one that grows with its updates, so they miss this.

[`uneven_commits.py`](../experiments/uneven_commits.py) plays one home in virtual time. Its commits take about 1.5 s whatever they hold, lognormally with a sigma of 0.4, and 100 updates would fill one. The goal is 600.

| | Rounds that counted under 400 | The worst |
|---|---|---|
| 0.6.0 | 3 of 6 | 198 |
| `49839a8d` | 4 of 12 | 178 |
| The same with no ration | 0 of 12 | 606 |
| The fixed part of a commit is the least *mean* of four, and not the quickest | 2 of 12, and two tests of capacity fail | 299 |

So the ration alone can starve a model, and it could in 0.6.0. With commits of about 1.1 s it did so in only one of 18 rounds, so it may not be all that happened across sites.
A full-size masked round on one machine also had [uploads of 175 s](../masks-at-scale.md), which nobody has traced.

## The fix

The door now remembers 32 commits. If their times hardly follow their sizes, it allows twice their mean, up to 3 s. [That decision](../uneven-commits.md) has the options and what the rule costs.
`test_commits_of_uneven_length_do_not_starve_a_model` fails without it.

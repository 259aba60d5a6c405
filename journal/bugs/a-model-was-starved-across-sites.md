# A model was starved across sites

**Open.** Found by a model measuring 32 models on separate machines, at commit `4d1676bd`. No update was lost or counted twice.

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

## The likely cause

This is from reading `admission/commits.py`, and no experiment has confirmed it.

The door of commits rations uploads when a commit takes 0.7 s more than the quickest one. It assumes that fewer updates will shorten the next commit, and lowers the ration until they do.
Here a commit's time is round trips, and queueing behind other models. Fewer of one model's updates change neither, so its ration keeps falling. And its phones have no other home to go to.

A full-size masked round on one machine also had [uploads of 175 s](../masks-at-scale.md), which nobody has traced. We do not know whether 0.6.0 starves a model across sites too.

## What to try

Reproduce it in virtual time, with one home and commits that take 0.4 to 2 s whatever they hold. Then ration only where commits have been seen to shorten with fewer updates, and judge all of a server's models together.

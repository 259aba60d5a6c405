# Refused commits made a storm

Found by a model playing 200,000 full-size uploads on separate machines, at `e28e52f1`, on disks that were too small for the whitened versions. **It is open.** The run was stopped, so its receipts were not checked.

## How it showed

[The nodes refused commits](../limits-on-separate-machines.md#whitened-versions-do-not-fit) from 96 s on, as their rule says. By then 17,222 phones were counted. In the next 220 s the twelve aggregators:

| | |
|---|---|
| Counted | 150 more phones |
| Took in | 300 GB of bodies, up to 2.7 Gbit/s each |
| Refused | 1.9 million requests as `overloaded` |
| Passed on, in the whole run | 115,000 bodies |
| Gave up an incarnation, with "could not finish a commit" | 632 times |

Their loops went from 20% busy to 60 or 80%. Each node's free space fell by a further 1.4 to 2.5 GB, though all were refusing. Only the nodes' logs named the cause, once each. We did not ask `status`.

## The cause

As far as the logs show, it is the cycle of [an earlier bug](a-close-began-its-wait-again-and-again.md), whose fix bounded only the close. A commit fails for 15 s, and its incarnation retires. The trial write may use the kept room, so it lands, and the server joins again. It then takes bodies that it cannot commit.
An aggregator treats a refusal for room like any failed write, so nothing tells it that the next commit must fail too. Phones go on sending 4 MB again and again, on their own data plans.

We did not find what took the further space. The nodes were also sending 0.3 to 0.6 Gbit/s, which fits replays of the retired incarnations' logs, though no `replayed` was logged.

## What would mend it

While most nodes refuse a model's commits for room, its aggregators could invite nobody and refuse uploads before their bodies, with a long wait. A trial write that the rule judges as a commit would tell them when to go on. We built neither. `tests/known_issues/test_servers.py` shows the bug.

# A small aggregator in a dark site starved the large models

Found by a model measuring a dozen servers on separate machines, through a mistake in its own set-up. No update was lost or counted twice. **It is open.**

## How it showed

The dark site's three aggregators shared one machine, so we gave each `memory_gb = 2`. The six live ones had about 13. [The settings](../../docs/reference/settings.md#an-aggregator) say to give all the same value.
In all three first rounds, at only 333 phones a second, [some of the larger models](../limits-on-separate-machines.md#a-false-alarm) counted only 20 to 60% of their goals. Their homes refused 50,000 requests or more as `overloaded`, with loops that were at most 70% busy. The small servers had been cut off over half a minute before the first phone came.

On those homes 50 to 80 uploads were waiting, and **each commit held two to four** and took 0.4 s. So a home counted about eight phones a second. The logged plan, `memory_shared`, allowed commits of the whole sums. Later rounds on the same processes had commits of over 100.

## The cause

We read this from the code, and it fits those commits. Any aggregator may have to replay another's logs, so `Tally._follow_the_plan` sizes them for the smallest one that could join the model. It also remembers each size of member that it has seen until the round ends, since one that is away may come back.
With 32 models on 2 GB that is the least plan, whose commit holds about one largest body. The limit is right while that server may return. But no log line or warning names it: `memory_shared` has the server's own plan, and not the one that its logs follow.

## What would mend it

`status` could name the aggregator whose memory limits the commits. Forgetting a fenced one needs a replay that can read a log larger than its plan. We built neither, and wrote no test.

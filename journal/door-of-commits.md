# A rate at the door of commits

[The first door](slowest-stage.md#the-first-door-of-commits) was a window of open uploads, which late receipts closed. With too little storage the p99 was 7.2 and 5.3 s, and with a minority down 10.9 and 6.4, where the target is 5.
Traces showed three faults.

- **It had no limit until a receipt was late,** and by then two more commits' worth were inside.
- **It let phones in by bursts.** A commit's receipts freed half the window at once, so commits of 15 updates and of 1 took turns. On separate machines they were 60 MB and 4 MB.
- **It ran storage at 100%,** where the target asks for 80%.

## The rule

A phone waits for the commit under way and then for its own, so the thing to hold is a commit's duration. That is known a commit sooner than the wait, and shows the room left while all is well.
Tokens let uploads in at the rate that commits have been storing, times a power of the aim over the duration (`admission/commits.py`).

In the model, with storage at a third of the need. Cells are the first and second round: the share counted of what storage could carry with no pause between commits, and the p99 in seconds.

| Aim, power | Lean | Float32 |
|---|---|---|
| The window | 95%, 5.4; 94%, 5.4 | 86%, 19; 86%, 6.5 |
| 1.5 s, 1 | 80%, 6.8; 89%, 5.8 | 83%, 13; 85%, 13 |
| 1.5 s, 0.3 | 76%, 4.3; 86%, 4.2 | 76%, 5.3; 70%, 5.7 |
| 1.2 s, 0.5 | 71%, 3.9; 76%, 3.7 | 78%, 5.8; 75%, 4.4 |
| 1.7 s, 0.4 | 84%, 5.0; 90%, 4.5 | 79%, 8.4; 74%, 5.7 |
| **1.5 s, 0.5** | 78%, 4.7; 88%, 4.2 | 80%, 5.7; 73%, 6.2 |

An upload reaches a commit 2.5 s after it is let in, or 18 s with float32, so a power of 1 swings. Inviting less as well, at 1.2 times what is counted, left storage half idle.

Where a commit is slow at any load, the aim must give way. The window took the quickest recent commit for that fixed part, which rose with the load. Now only evidence counts: four commits in a row with far fewer updates at the end, and none much quicker.
After a step to 2.3 s the model still counts the goal. A slow server is judged against the mean of the others, since the least of 96 is always an idle one.

Quick commits at first lowered the rate too, because they were small. A healthy cluster with bursts of phones then refused 78 to 114 uploads in 400. They no longer lower it, and it refused 27.

## Who goes first

A phone that was kept out asks less and less often, so a lottery at the door serves the newest first. After a site's loss, phones that had to send again waited up to 147 s.

A phone may now run ahead of the rate by an amount that grows with the age of its invitation, which is in its ticket. That needs no list of who waits, and works for earlier releases' phones.
We expected it to serve resends too, since they had been first in line once. It did not: they were only seconds ahead of a line that spans a minute.

| Model: a server lost while 100 to 130 phones are in line, eight seeds | Until a resend's receipt, s | The line's median |
|---|---|---|
| By invitation alone | 5 to 47 | 27 to 35 |
| **And resends first** | 2.5 to 16 | 28 to 36 |

No server can see that a body went to one that died, so the client says so, by resuming at offset 0. Every release takes that request. Any phone could say it, so it buys only a bounded lead, and if all did the door would be a lottery again.

## Results

`python -m benchmarks.admission_links CASE`, on a busy machine, all verified. Each cell is a round: phones counted, and the p99 in seconds. The pacer's [floor](late-writes.md#the-pacer-on-a-thin-link) is part of the change.
With the window and the pacer all but off, one round had 5.9 s on too little storage, and 3.5 s with a slow aggregator.

The figures are in [the performance page](../docs/performance.md#overload-and-failures).

With real aggregators in virtual time and half the storage needed, the first round's p99 was 3.3 to 4.3 s in six seeds, where the window gave 6.7 and 4.7 in two.

## Misses

- The real p99 is within 0.1 to 0.4 s of its limit, and one commit that stalls on a lost packet's timer can pass it, as the 7.2 did.
- In the model, float32 uploads have a p99 of 6 to 8 s and use about 76% of storage. Sixteen aggregators have 5.7 s, and a tenth of the storage 8 to 11 s. Each then has only two or three updates to a commit, so chance decides.
- Phones invited before storage was seen to be full still wait a minute at the door on average, and up to five.
- If every commit takes 2.5 s, rounds count 98% of the goal, and phones wait about 10 s at the door. The window counted all.

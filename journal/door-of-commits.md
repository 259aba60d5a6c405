# A rate at the door of commits

*[A window](window-of-commits.md) has replaced this door.*

[The first door](slowest-stage.md#the-first-door-of-commits) was a window of open uploads, which late receipts closed. With too little storage the p99 was 7.2 and 5.3 s, and with a minority down 10.9 and 6.4, where the target is 5.
Traces showed three faults.

- **It had no limit until a receipt was late,** and by then two more commits' worth were inside.
- **It let phones in by bursts.** A commit's receipts freed half the window at once, so commits of 15 updates and of 1 took turns. On separate machines they were 60 MB and 4 MB.
- **It ran storage at 100%,** where the target asks for 80%.

## The rule

A phone waits for the commit under way and then for its own, so the thing to hold is a commit's duration. That is known a commit sooner than the wait, and shows the room left while all is well.
Tokens let uploads in at the rate that commits have been storing, times a power of the aim over the duration (`admission/commits.py`).
The aim has since become 1.3 s, with [another measure of the duration](headroom.md#one-measure-of-commits).

In the model, with storage at a third of the need. Cells are the first and second round: the share counted of what storage could carry with no pause between commits, and the p99 in seconds.

| Aim, power | Lean | Float32 |
|---|---|---|
| The window | 95%, 5.4; 94%, 5.4 | 86%, 19; 86%, 6.5 |
| 1.5 s, 1 | 80%, 6.8; 89%, 5.8 | 83%, 13; 85%, 13 |
| 1.5 s, 0.3 | 76%, 4.3; 86%, 4.2 | 76%, 5.3; 70%, 5.7 |
| 1.2 s, 0.5 | 71%, 3.9; 76%, 3.7 | 78%, 5.8; 75%, 4.4 |
| 1.7 s, 0.4 | 84%, 5.0; 90%, 4.5 | 79%, 8.4; 74%, 5.7 |
| 1.5 s, 0.5 | 78%, 4.7; 88%, 4.2 | 80%, 5.7; 73%, 6.2 |

Heavy commits were then made to come early, which keeps storage busy with shorter ones and lets the same aim overfill it. With that in the model:

| Aim, power | Lean | Float32 |
|---|---|---|
| 1.5 s, 0.5 | 83%, 6.2; 87%, 6.0 | 81%, 10; 78%, 12 |
| **1.1 s, 0.5** | 78%, 5.3; 88%, 4.4 | 81%, 11; 79%, 5.2 |

An upload reaches a commit 2.5 s after it is let in, or 18 s with float32, so a power of 1 swings. Inviting less as well, at 1.2 times what is counted, left storage half idle.

Where a commit is slow at any load, the aim must give way. The window took the quickest recent commit for that fixed part, which rose with the load. Now only evidence counts: four commits in a row with far fewer updates at the end, and none much quicker.
After a step to 2.3 s the model still counts the goal. A slow server is judged against the mean of the others, since the least of 96 is always an idle one.

Quick commits at first lowered the rate too, because they were small. A healthy cluster with bursts of phones then refused 78 to 114 uploads in 400. They no longer lower it, and it refused 4 to 46.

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

| | Storage on 15 Mbit/s | Two of five nodes down | One slow aggregator |
|---|---|---|---|
| The window | 1,281, 7.2; 1,179, 5.3 | 990, 10.9; 1,023, 6.4 | 1,500, 3.4; 1,500, 2.4 |
| Aim 1.5 s | 1,515, 4.7; 1,424, 4.7 | 1,049, 7.2. Again: 1,118, 4.6; 1,193, 4.9 | 1,503, 2.5; 1,554, 1.8 |
| With early commits | 1,502, 5.1; 1,499, 5.4 | 1,267, 7.0 | 1,501, 2.5; 1,501, 1.8 |
| Aim 1.3 s | 1,521, 7.4; 1,496, 5.5 | 1,218, 4.5; 1,337, 7.2 | |
| Aim 1.1 s | 1,505, 4.0; 1,491, 5.6. First rounds again: 4.1, 4.8 | 1,158, 5.3. Again: 1,117, 6.7 | |
| **And the pacer's floor at 0.85, not 0.75** | 1,501, 4.4; 1,500, 4.4 | 1,208, 4.4 | 1,502, 1.9; 1,500, 1.8 |

Flat out with 24 phones open, the first two carry 5.8 and 5.1 updates a second. These rounds ran at 8.6 to 9.6 and at 6.8. Other work on commits landed between the first two rows.

With real aggregators in virtual time and half the storage needed, the first round's p99 is 2.9 to 3.0 s in three seeds, where the window gave 6.7 and 4.7 in two.

## Misses

- The last row is one run. Two commits that stall for 5 s are 1% of such a round, and they did in half of the rounds of the row above.
- In the model, float32 uploads have a p99 of 6 to 9 s and use about 80% of storage. Sixteen aggregators have 5.3 to 6 s. A tenth of the storage gives 7 to 11 s, and 12 to 22 with float32, where the window had 7 to 9 after the first round.
  Each then has only two or three updates to a commit, so chance decides.
- Phones invited before storage was seen to be full still wait a minute at the door on average, and up to five.
- If every commit takes 2.5 s, the first round counts 85% to 97% of the goal and later ones 98%, and phones wait about 10 s at the door. The window counted all.

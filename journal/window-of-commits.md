# A window at the door of commits

**Problem.** The door of 0.7.0 rationed uploads by a rate, and told slow storage from chance by correlation and regression over 32 commits. Each failing seed had added a rule. It [starved rounds whose commits were uneven](bugs/uneven-commits-kept-phones-out.md), and the pace of invitations counted every knock of a refused phone.

## The rule

An upload is let in while fewer wait than the commits would store in an allowed wait (`admission/commits.py`). The whole difficulty is that wait. Where time grows with updates it must be short, and where it does not it must exceed two commits, or the window shrinks for ever.
It is 2.5 s, and three signs of a fixed time lengthen it, up to 18 s. [The manual](../docs/architecture.md#slow-commits) lists them. So this is not the pure window that we set out to build: it keeps a minimum, a mean and a best rate over 32 commits. The correlation, the regression, the ration and the gossip of `commits_grow` have gone. That field stays in the records for 0.7.0's servers, which now hear it only from each other.

The pace counts a phone once at each server that refuses it. Refusals that nobody has read count as a quarter each.

## The rivals

All are in [`experiments/doors/`](experiments/doors/quick.py). `quick.py` plays a round in 40 ms, and agreed with the full simulation on 0.7.0 to within a second. Cells are the worst share of the goal in 20 seeds, or the median and worst p99 of receipts in seconds.

| Quick model | Commits of 1 to 7 s | Half of the storage | A third | A quarter, one server | Half, bodies of 6 s | Storage falls to half |
|---|---|---|---|---|---|---|
| 0.7.0 | **0.14** | 4.6, 7.8 | 9.0, 12 | 4.7, 6.0 | 9.4, 14 | 10, 28 |
| And each phone once | **0.11** | 4.7, 7.8 | 9.0, 12 | 4.7, 6.0 | 9.4, 14 | 10, 24 |
| No door | 1.01 | 74, 77 | 154, 158 | 218, 226 | 70, 74 | 54, 59 |
| A plain window: the best of four rates, for 3 s or three of the quickest commit | 1.01 | 11, 16 | 18, 24 | **47**, 51 | **39**, 47 | 41, 60 |
| With a line's uploads holding places, and the unexplained time (8 seeds) | 1.01 | 4.9, 5.5 | 6.8, 13 | 3.3, 4.6 | 6.1, 8.6 | 7.1, 20 |

The plain window counts only bodies that have arrived, so a standing line comes in all at once. Its quickest commit also rises with the load.

On real processes with TLS (`real.py`), 8 phones came a second, for 100 s. A proxy slowed the writes of blobs. Cells are phones counted a second and the p99 of receipts, one for each run. The cores were busy. The window's column is from before the last change of steering, below.

| Real | 0.7.0 | Each phone once | No door | The window |
|---|---|---|---|---|
| Commits of 1 to 7 s: the p99 from a first try | 25 | 19 | 11 | 14 |
| Half of the storage, two servers | 4.6, 5.4; 4.4, 4.6 | 5.1, 4.7 | 7.1, 20 | 4.2, 5.1 |
| A third, three servers | 3.4, 7.3; 4.2, 7.8 | 4.3, 15 | | 3.7, **8.6** |
| A quarter, one server | 2.4, 5.0 | 2.3, 7.3 | | 2.0, 5.1; 2.3, 5.4 |
| Half, bodies of 6 s | 3.9, 6.3 | 4.0, 5.5 | | 4.2, 6.9 |
| Five models on one slow link: the p99 from a first try | 24 | 15 | 10 | 11 |
| 32 models on one server, commits of 1.3 s (an earlier window) | 7.5, 6.4 | | | 8.8, 6.6 |

After that change, one run each gave 4.3 and 4.8 at half, 3.6 and 7.9 at a third, and 2.2 and 4.0 at a quarter.
So where storage is short the window is about level with 0.7.0 on real processes. At a quarter its line is longer: 60 to 68 s from a first try, against 39 s. We chose it for the uneven commits, and for the lines that it saves.

In the full simulation, the final window counted 602 or more of 600 on each of 40 seeds of commits of 1 to 7 s. The p99 of receipts had a median and a worst of 4.1 and 4.6 s with half of the storage (15 seeds), 5.9 and 9.1 s with a third (15), and 4.1 and **5.2** s with a quarter (9).

## What failed

| Tried | Result |
|---|---|
| The mean rate in place of the best | Commits of 7 s counted 0.56 of a round. |
| A window on the next commit only | 16 s with half of the storage. |
| Shutting while the oldest wait is over the allowed one | No gain once the wait was right. |
| No sign for a commit's ceiling | Storage that carries a third of the bodies counted 2,206 of 4,000, where sums carry all. |
| Counting a phone once in every 10 s | A tenth fewer phones, and no shorter line. |
| The best rate of any commit | Real commits of three updates store half the bytes of logged ones for each. That passed for a fixed part: 8.3 s at half, and 10 s at a quarter. |
| Allowing half as much again for chance, on a lone server too | That mended the quarter, but 3 of 40 uneven rounds fell short, one to 167 of 600. The quick model showed 1 in 150. Bytes now explain that time. |
| **Holding the wait to four of the other servers' commits, always** | On six machines across sites, at 666 phones a second, sound servers with commits of about 1 s refused 4,441 uploads at this door. In nearly every traced window the allowed wait was that cap. We also blamed it for models that starved at 333 a second, wrongly: that rig had members with little memory, which kept commits small. Our models had no homes, and no servers that were sound but unlike. The cap now applies only to a server whose commits take over 1.5 s and four times the others'. |

**The wall.** With several servers, a full link that they share and commits that are uneven by themselves look alike until the windows have shrunk. Every setting traded one against the other: those that starved none of 80 rounds on three servers let receipts wait 20 s at a third of the storage. And the first evidence is still a commit that has ended.

## The other mechanisms

`ablations.py` takes out one rule at a time, in the model of `benchmarks.admission`, on two seeds. Cells are phones counted in successive rounds.

| Without | Case | With | Without |
|---|---|---|---|
| The flight's late scouts | The CDN falls to a tenth | 99, 98 | 36, 33 |
| Its schedule's need | It falls to half | 700, 675 | 527, 517 |
| Its long trips | A third of a CDN | 479, 464, 342 | 166, 398, 447 |
| Its early phones | The same | 479, 464, 342 | 449, 439, 438 |
| Its sound trips | The same | 479, 464, 342 | 479, 458, 413 |
| The next aim's root | A third, behind an unnamed cache | 102, 317, 352 | 102, 109, 201 |
| Its slow growth | The same | 102, 317, 352 | 102, 317, 39 |
| Its late receipts | Two thirds | 527, 521, 727 | 527, 499, 542 |
| Its grounded flight | A third of a CDN | 479, 464, 342 | 479, 71, 183 |
| The link's fallen rate, risen rate, overtaken transfers | Slow phones: the longest wait outside | 8 s | 64, 16, 16 s |
| Seniority | Half of the storage: the same | 96 s | 233 s |

Five rules showed no gain: the flight's early phones and sound trips, the quota's patience in a jam and its line, and the link's jump. Their own cases, such as very slow phones behind a CDN, were not in that run, so none was deleted. The headroom, the cadence and the backlog were not ablated.
A commit's time still feeds four controllers: the window, the headroom, the cadence and the batches of requests.

| | 0.7.0 | Now |
|---|---|---|
| Controllers in `admission/`, and the cadence | 8 | 8 |
| Lines of the door and its measure of commits | 321 | 197 |
| Lines of those controllers, with `gate.py`, `load.py` and `backlog.py` | 1,554 | 1,480 |
| Their named constants | 95 | 87 |
| Fields of gossip about commits | 2 | 1 |

## The event loop

With few phones for each model, the plan of each window cost more than the phones' own calls. It now makes one pass over all makers' invitations, with no powers. A transfer is a plain object and no generator, and the window is sized once a commit. These were not timed on real servers.

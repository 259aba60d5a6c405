# One queue of closes

## The problem

There were [two queues](closes-in-turn.md), one for each server and one for the cluster, with rules that differed. A model of under 5M values did not ask the second. [At full size](full-size-across-sites.md#full-size-again) seventeen small models therefore closed together beside the commits, and took up to 38 s.
Both queues also forgot closes that were under way: [one that waited for a commit](bugs/a-close-lost-its-room-while-it-waited-for-a-commit.md), and [all of them at a change of leader](bugs/a-new-leader-forgot-the-closes.md).

## The rule

Closes share the nodes' links about evenly. So a close takes as long as its own bytes, and those that the others send meanwhile. One rule bounds the second: **all closes but the largest may together have 13M values left.**

It needs no case for a model that is larger than the room. It needs no timer against starving either. A round passes an earlier one only while a larger close than its own is under way, so those that pass get ever smaller, and run out.

Every server has one `Queue`, which hears of its own models. The first model's leader hears of all, and its answer counts. If it is silent, the server's own queue answers, which is what the first of the old queues did.

| Option | Verdict |
|---|---|
| Count every model as at least 20M of 70M values | Three at once, even of models whose closes are only round trips. 32 of those across sites would take eleven waves of 3 s. Not run. |
| Send the renewals to every server | No new leader has anything to learn. But an unanswered ask ends a line, so each close would test the line to every slow server. Not run. |
| **A round that waits gives a new leader two seconds to learn** | Chosen. |

## Figures

`python -m benchmarks.closes_together --models 17 --model tenth --beside tenth --mbit 500 --dead-node`, on four cores of a shared AMD EPYC. Seventeen models of 4.5M values fall due together, beside 20 uploads a second.
Their versions alone take 17 s of each node's link. The first two rows ran in turns, and so did the last two. Every total was verified.

| Room | At once | Close: median, s | Longest | The last is published after, s | The other uploads: p99, s |
|---|---|---|---|---|---|
| Two queues | 17 | 19.1, 16.3, 19.2 | 20.2, 21.0, 19.9 | 20.7, 21.6, 20.6 | 3.0, 2.8, 4.9 |
| 20M | 5 | 7.5, 7.2, 5.5 | 12.1, 14.5, 20.4 | 20.2, 23.2, 20.9 | 2.5, 2.4, 2.4 |
| 15M | 4 | 5.9, 5.8, 6.7 | 12.6, 8.9, 9.4 | 22.3, 20.1, 21.5 | 2.2, 2.2, 2.2 |
| **10M, which admits these as 13M does** | **3** | **4.6, 4.0, 4.2** | **9.2, 7.5, 8.7** | 23.6, 22.2, 24.3 | 2.0, 2.3, 2.3 |

Our first guess was 20M. The typical close was then as the arithmetic says, but the longest took up to four times that, since connections do not share a full link evenly.
The price of 13M is that the last version comes 2 to 3 s later. Its round counts phones meanwhile.
A full-size close now begins when the one before has 13M values left, where it was 30M on another server. That may leave links idle between large closes, and was not measured.

## Beside 0.7.0

The message is the same. A leader of 0.7.0 answers by its own rule, for small models too. A server of 0.7.0 asks only for its larger models, and renews only while it stores. So a mixed cluster is between the two.

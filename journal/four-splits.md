# Four splits of the aggregator, with no change of behaviour

## The problem

The next changes alter how uploads are counted, how fresh reads are, and how rounds close. The tuning of all three lived inside the code that keeps the promises, and the last period of growth had left over 200 bugs.
A review named four places where nobody would want to work: `Tally`, `Tracker`, `Closer.step` and `Beat`.

## How "no change" was checked

The simulation is deterministic, so it can show more than that tests pass. [`experiments/trace_storms.py`](experiments/trace_storms.py) hashes every call that aggregators make to storage in a storm: its virtual time, its label, the bytes that it writes and the blobs that it names.
We ran 30 new seeds (plain, private, and with reverts) on 0.6.0 and after each of the first three splits.

- The hashes were the same for every seed that repeats. The check earned its keep once: a first draft of split 3 asked for `due_for_s` in a closing round too, which noted the round as due a little earlier. Two hashes changed.
- Two private seeds gave different hashes from one run of 0.6.0 to the next. So a private storm could pass or fail by chance. That was a bug of its own: a census of blobs broke its ties by the order of a set.

On new seeds, 90 storms passed before the splits and 90 after, with about 3,000 receipts and 350 fences each time. `layerfold chaos --seed 73001 --seeds 3 --seconds 45` passed both times, with 1,337 and 1,792 receipts.

Split 4 changes the bytes on purpose, so it was checked by the simulation's tests of admission, and by the counts below.

## 1. `Tally`

One update was spread over six collections, among 35 attributes. It is now one `Update` record, with a table of stages in `counting/pending.py`. All timing went to `Cadence`, whose choices cannot change what is counted.

Safety used to rest on a race being won: a fold that failed had to cancel the commit loop before that took the lock. Each commit now checks two things, and the incarnation stops if either fails:

| Check | Catches | Cost |
|---|---|---|
| Its receipts name exactly the phones in the stage `FOLDED` | Half a fold, a receipt that is missing, or one that is there twice | One set for each commit |
| The phones and weights of each layer's sum equal those of all its receipts | A layer that was skipped, or folded twice | None: both lists were there already |

`tests/simulation/test_miscounts.py` plants each of those, and one test takes the cancellation away altogether. Neither check can see wrong *values* in a sum. The chaos checker does that.

We first meant to keep one dictionary and scan it by stage. But the commit loop asks "is any update awaited?" at every nudge, which would be quadratic in a crowd. So `Pending` keeps one ordered dictionary for each stage, and only `move` touches them.

## 2. `Tracker`

Six kinds of read all returned `State`, and only comments said which may be stale. `state/reads.py` now has `Lately`, `Fresh` and `Booked` as subtypes, and `tests/test_read_types.py` shows that mypy refuses each misuse.

| Option | Verdict |
|---|---|
| `NewType` | It gives no methods, and `Booked` is the natural home of "sealed without this phone". |
| A type parameter, `State[Fresh]` | Every signature would change, though most callers are content with any state. |
| **Subclasses of the tuple** | Chosen. `view, book = state` works as before. |

The types cannot see time pass. A `Fresh` that is kept for a later request is still typed `Fresh`, so nothing stores one: `Tracker.state` is a plain `State`.

## 3. The close

`closing/actions.py` has `next_action`, which returns a move or a `Wait` with its reason, and `next_work` for a sealed round. `Closer` only carries them out, and `status` puts the same result into words. Its `match` is exhaustive, so a new reason does not pass mypy without words.

| How `status` learns the reason | Verdict |
|---|---|
| The leader writes its reason with its beat | It is up to a beat old, or 6 s in a doze, and says nothing just after the lead has changed. |
| **`status` calls the same function** | Chosen. Only the leader knows whether it awaits a lost server's phones, so that comes from its beat. |

That works only if no wait lives in the leader's memory. One did, and [it was a bug](bugs/a-comparisons-wait-began-again-with-each-leader.md). The limits on a closing round's last commits are still the leader's own stopwatches, but they change when it gives up, and not why it waits.

## 4. `Beat`

`Beat` had 33 fields, and all were written with every claim and commit, even when empty. It keeps what liveness and the close need, and leaves out what is at its default.
The 13 that only admission and `status` read are now `Traffic`, under their own key. `invited` stayed, because the close's wait for a lost server's phones rests on it.

`tests/simulation/test_ledger_cost.py` counts the middle of a round of 5,000 phones, with 26 check-ins a second and nine makers. Its receipts are of 24 tiny layers. One seed each:

| When `Traffic` is written | 2 aggregators: keys, bytes for an upload | 6 aggregators | No phones, each second |
|---|---|---|---|
| 0.6.0: one record | 3.71, 1,390 | 6.18, 2,310 | 2.85, 1,140 |
| With every beat | 3.92, 1,340 | 6.92, 2,140 | 4.75, 545 |
| When it has changed | 3.85, 1,290 | 6.67, 2,030 | 2.85, 355 |
| **That, and at most once a window unless it has news** | **3.81, 1,250** | **6.50, 1,960** | **2.85, 355** |
| At most every 5 s | 3.75, 1,190 | 6.31, 1,870 | 2.85, 355 |

Calls did not change: 0.21 and 0.74 for an upload, and 1.9 a second with no phones. Bytes read fell from 1,980, 8,280 and 8,620 to 1,890, 7,460 and 7,430.

The last row would skip most windows' lists of early phones and winners, which are what keeps a greedy phone from a turn at each server. So it lost. In the chosen row, estimates such as the number of phones that are away reach the others up to 1.5 s later than before. That is the split's one change of behaviour.

**We expected more.** Beats were not the ledger's main load. In these runs each poll reads the config (1.8 kB) and the round (1.0 kB) again though they have not changed, and a small cluster's digest repeats every invitation count (1.6 kB). Reading only what has changed is the larger gain, and is left for the work on a round's cost.

## What the four cost

`layerfold bench --lean --tls --phones 5000 --senders 200 --processes 8`, on an otherwise idle 32-core EPYC, in turns with 0.6.0. Every round verified. The new code also had that day's first bug fixes.

| | Server core-seconds | Receipt p99, s | Close, s |
|---|---|---|---|
| 0.6.0 | 100.6 (the machine's first run), 75.6, 74.9, 76.8 | 4.9, 4.1, 4.7, 4.4 | 1.8, 1.8, 1.8, 1.9 |
| After the splits | 76.6, 77.0, 76.2, 77.1 | 4.8, 4.7, 4.1, 3.9 | 1.7, 1.8, 1.9, 2.0 |

The medians differ by under 1%, which is within the old code's range.

The customer's round, `layerfold bench --paced --tls --lean`, ran once on the code with all of that day's fixes, on eight cores of a busy machine. It counted and verified 5,002 updates with an aggregator killed, for 323 core-seconds. The p99 of receipts was 1.8 s, and the close took 2.1 s. 0.6.0 was not run beside it.

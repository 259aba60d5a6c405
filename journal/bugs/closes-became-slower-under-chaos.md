# Closes became slower under the load of chaos

**Found by.** A model running `layerfold chaos`, seed 16, on four cores that a soak and a drill also used.

**How it showed.** `minority_keeps_restarting` stalled: 12 rounds took over 45 s. From `closing` to `sealed` took 2 to 3.6 s in each round, and 2.3 s in the round before that fault.

**Cause.** Not found. It is not only the busy machine. `layerfold chaos --seed 16 --seconds 5 --fault minority_keeps_restarting` then ran alone on four cores, once for each version, and both passed:

| | From `closing` to `sealed`, s | A round, s |
|---|---|---|
| 0.3.0 | 0.1 to 0.4 | 1.6 to 2.0 |
| `688cd36` | 0.9 to 2.2 | 2.6 to 4.3 |

The fault allows a mean of 3.75 s a round. The guess is that a close now waits for more phones, such as [those that were turned away](body-turned-away-missed-the-close.md), and chaos has many that never return.

Two more runs, with a copy that logged what each close waited for, showed otherwise. Nine samples in ten were a second request of a phone whose first the same server was still saving, in `Uploads.look_up`.
The rest were bodies that had been folded and not counted. Why those first attempts take so long to settle is not known. While any body is awaited, a closing round also takes new ones, which may prolong it.

**Fix.** None yet. The limit is unchanged.

**Test.** An expected failure in `tests/known_issues/test_servers.py`, which CI does not run, since it shows only on a busy machine.

# Closes became slower under the load of chaos

**Found by.** A model running `layerfold chaos`, seed 16, on four cores that a soak and a drill also used.

**How it showed.** `minority_keeps_restarting` stalled: 12 rounds took over 45 s, which allows a mean of 3.75 s a round. No promise about data was broken.

**Cause.** Each answer of the ledger is now confirmed by other members, so a call costs two or three requests. That seed caps a maker at 25 phones among three aggregators, so a block of [seats](../claims-and-seats.md) is one or two,
and most updates make two ledger calls for a seat before their claim. Four cores are then full, a call takes 0.1 to 0.2 s, and a close waits for a chain of about ten. The cap is off in the last row.

`layerfold chaos --seed 16 --seconds 5 --storage-nodes 5 --fault minority_keeps_restarting`, on four cores of a busy machine, one run for each range:

| | From `closing` to `sealed`, s | A round, s | |
|---|---|---|---|
| 0.3.0 | 0.1 to 0.7, and 0.2 to 0.9 | 1.6 to 2.2, and 1.9 to 2.8 | Passed |
| `6fffd62` | 1.4 to 3.4 | 3.6 to 7.1 | Stalled |
| The same, with no answer confirmed | 0.5 to 1.3 | 2.2 to 3.5 | Passed |
| The same, confirmed, with no seats | 0.4 to 1.4 | 2.2 to 3.5 | Passed |

A maker's cap in a round of thousands gives blocks of dozens of seats, so few updates there make those calls.

**Fix.** Confirming stays, and the chain goes. All updates that wait, of every maker, share one call. It asks by what the last call showed, with no read first, and keeps as many seats as fit. Refusals share it too, where each had made a read of its own.
Retries of counted updates again left a maker short, by two of 100. So a refusal now waits for the claims under way, and an unclaimed phone tries once more if any gave its seat back.

The same seed with the nodes that it draws, on four cores, twice each in turns, before that last rule. All four passed, so the stall itself did not show that day.

| Median, and longest | From `closing` to `sealed`, s | A round, s |
|---|---|---|
| Before | 0.86 (1.11), 0.72 (1.25) | 2.62 (2.92), 2.48 (2.93) |
| After | 0.61 (1.05), 0.46 (0.91) | 2.34 (3.43), 2.12 (2.54) |

**Test.** `test_updates_that_wait_for_seats_share_their_calls` in `tests/simulation/test_seats.py`.

**Tries that failed.** [One request for the seats of every waiting update](../experiments/seats_together.patch) halved those calls. Rounds still took 3.4 to 5.4 s, and the seed still stalled.
It also left a maker three short of its share in a test: all who waited were refused together, while retries of counted updates held the last seats for a moment. We undid it.

**Wrong guesses.** We first thought that a close waited for [phones that were turned away](body-turned-away-missed-the-close.md). Samples then showed second requests waiting in `Uploads.look_up`, but those only waited for first ones, which were queueing for seats.
Our first comparison was also unfair: the seed draws seven storage nodes now, and drew five in 0.3.0. With seven, 0.3.0 took 2.2 to 3.4 s a round.

**Cost.** It was not recorded.

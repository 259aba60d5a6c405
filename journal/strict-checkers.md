# Making the checkers strict again

**Problem.** Release 0.5.0 passed every check, and then testers found masked sums that wrapped, honest buckets that were dropped and rounds that changed nothing. A model that read the history of the checkers found why: several had been taught to excuse what the product did, and none looked at a masked step under the default settings.

Each check below was seen to catch a planted bug, or in `masks` and `busy-upgrade` a corrupted record. [A second reading](second-reading.md) has the verdicts on tests that others changed.

## A masked step, under any optimiser

The chaos checker fitted a step to a blend of the buckets' means, and only under `mean`. Under Muon, the default, it counted the step as not recomputed. It lacked two things: the makers' credits, which no route serves, and which rows the server had cleared as mere rounding.

| Option | Verdict |
|---|---|
| Fit the credits through the optimiser | Not tried. Muon is not linear, and a fit with a free part for each maker excuses errors. |
| Write the credits and the clearing out again | Not tried. Credits follow from most of `learning/votes.py`. A row near the threshold would be cleared in float32 and kept in float64, and Muon turns that into a whole step: a failure by chance. |
| Have the aggregator's wrapper note its credits and its mean | Chosen. Holders' shares are noted in the same way. |

The checker trusts only the credits. It holds the noted mean to 1e-4 of its own, and accepts a cleared row or column only if its energy is within the threshold. It then holds the step to that mean, to the bit under `mean` and to 0.1% otherwise. One masked seed in twelve has the default buckets, with a goal of 400. Seed 1 under faults had 28 steps recomputed and none left out, with buckets of up to 48. The earlier checker recomputed 0 of 14 in a shorter run.

| Plant | What it does | Finding |
|---|---|---|
| `heavy_buckets` | Adds 1% to every bucket | did not take the weighted mean |
| `lost_momentum` | Steps without the optimiser's state | is not the step that its total gives |
| `dropped_buckets` | Calls honest buckets too long | dropped a bucket; published with no layer at quorum |
| `false_wrap` | Under a budget, moves two values of each bucket by the modulus | is not the step that its phones and noise give |

## A round that changes nothing

The chaos checker already counts only phones that were both given keys and stated as opened. The simulation was worse than its list of excuses said: its masked worlds never asked whether any layer was at Q, nor whether a bucket called `too_small` was small. `tests/simulation/history.py` now asks both of every masked round, and that the round waited `quorum_wait_s` for a bucket that its leader must have seen to be short. `test_strictness.py` plants all three.

One allowance stays. A bucket that a test spoils on purpose shows only after the seal, and the test must name that reason in `may_drop`.

A private fleet that is out of turns still closes rounds with nothing in them, because turns are counted in rounds. The history now fails such a round. The two tests of that mechanism ask for it by name, and `tests/known_issues/test_rounds.py` is its expected failure.

## The audit: masks and several models

The audit sees no secrets, and has no masked body of its own. So its `masks` drill uses the Python client and judges only the published weights. Each delta is random, and a layer has at least 1,640 values for some 40 phones, so least squares gives each phone's share of a step to about 1%. A phone that is counted twice, left out or leaked from another model stands out. The drill must notice four corrupted records.

Its second run failed, and the check was wrong. It wanted `too_small` named on a layer with six phones in all, in a round that the drill had ended. Such a layer is below Q and carries over whole, so no bucket is judged. The check now wants none named there, and the same record passes.

It took 224 s on three crowded cores, so it is in `make test-faults` and not in CI.

## The audit: an upgrade under load

`busy-upgrade` is back, for an upgrade that stops every server. Its first form stopped them at the next receipt, and the open round then held exactly one. It now waits for 15. From 0.5.0 it kept all of 373 receipts when stopped, and all of 374 in private rounds with the aggregators killed.

The quiet `upgrade` drill took every old release to have no grid, which is wrong for 0.5.0.

Not done: an upgrade under load from 0.4.0 or earlier, since the audit cannot tell which release scaled an update that got no answer, and one from 0.2.0 with a budget, which `tests/test_stored_clusters.py` has without load.

## The audit: rounding to the grid

The bound of 1e-4 leaves out the grid's rounding, and takes the grid as the servers state it. That is sound arithmetic, but a grid eight times too coarse would have passed.

A bound on the grid from the clip and the largest weight was worked out and dropped: it is about three bits loose, so it adds nothing to the bound of a quarter of a typical value. The `precision` drill measures the whole error instead. It was 0.5% to 1.1% on a grid, against a limit of 2%, and 1.1e-5 for a plain mean, against the original 1e-4. With `GRID_BITS` cut from 5 to 2 it was 4% to 8%, and no other check of that run objected.

## What no run under faults covers

An app's `max_epsilon`, a flooded model, and the values of native phones' masked rounds have only tests without faults: `tests/client/test_models.py`, `tests/aggregator/test_several_models.py` and `tests/phone/test_masks.py`. Full disks have the audit's `full`. Chaos and the audit call their phones simulated, so only the simulation's storms meet the guard against thin rounds. No check was added for the values of native phones' private rounds.

## A seed that failed a test of noised scores

Seed 1799487866 gave a margin of 1.0007 where the test wanted under 1. The product was right: the margin is computed from noised sums, so it has noise of its own. Over 20,000 draws its median was 0.65, 2.5% were over 1, and 0.5% had a mean within 0.001 of the truth, which the test also refused. The interval held the truth in 98.8%.

The test now takes the sums that the server read. It wants the margin of the true sums under 0.7, the noise's size to fit the stated deviation, and the published figures to be exactly those of the noised sums.

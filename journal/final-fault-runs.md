# The final fault runs of release 0.5.0

The whole audit had not run since [0.3.0](fault-runs-of-0.3.0.md). Since then the upload's path, the ledger's format, the grid and admission had changed, and masks and several models had come.
A model that wrote none of that ran these checks on commit `5c50a4a4`. The machine was a shared 32-core AMD EPYC, at a load average of up to 100. No final run was repeated, and no limit was changed.

## Chaos

The tool's phones had never sent `Prefer: wait`, which real ones do. Half now send it, and an eighth say 0, so that the answer comes before the commit.
The first version took that 0 for "no header". A second reader saw it, and these runs have the mended line. The soak does not.

`layerfold chaos --seconds 130`, on two cores a run, or three with masks. The figures are of the runs that passed.

| Options | Seeds | Passed | Receipts | Versions | Faults | Longest time without a receipt |
|---|---|---|---|---|---|---|
| none | 9000 to 9005 | 6 of 6 | 7,981 | 251 | 145 | 12.5 s |
| `--private` | 9006 to 9011 | 6 of 6 | 7,265 | 282 | 136 | 13.8 s |
| `--models 3` | 9012 to 9017 | 5 of 6 | 9,872 | 561 | 89 | 14.6 s |
| `--masked --private` | 9018 to 9023 | 5 of 6 | 5,587 | 215 | 153 | 16.8 s |
| `--masked` | 9024 to 9043 | 14 of 20 | 20,691 | 587 | 443 | 27.9 s |

### The 8 that failed

Seeds 9012, 9019, 9027, 9029, 9032, 9036, 9038, 9039. Each failed in `minority_keeps_restarting` or `minority_keeps_pausing`, which demand 12 rounds in 45 s.
Of the runs that passed, 2 plain or private ones met such a fault, 1 with three models, and 6 with masks.

The reports showed as few as three versions, so the first guess was that rounds had stopped. That was wrong: a run that stalls has no final reading, and counts little. The records show this:

| | Rounds | Check-ins a second, of 100 asked for | A run's median close |
|---|---|---|---|
| The eight, during that fault | 9 to 11 in 46 to 49 s | 12 to 36 | 0.4 to 0.9 s |
| One masked run with no node failing, seed 9103 | 16 in 35 s | 37 | |

With no node failing, a masked round already takes 2.2 s of the 3.75 s allowed, and the run uses 2.2 of its three cores. The fault adds a restart or a pause every few seconds, while key holders fail too.
Three short masked runs then had only `minority_keeps_restarting`, the holders' faults and the model that comes and goes. They ran side by side, once each, and passed:

| Cores | Seed | Seconds for 12 rounds |
|---|---|---|
| 3 | 9127 | 44 |
| 6 | 9127 | 31, then 24 |
| 6 | 9129 | 31, then 23 |

So the likely cause is a lack of processor time, and a masked run should have six cores. Several models were not tried that way. The eight never had their final reading, so they count as failed, and their receipts as unchecked.

Seed 9012 also listed 19 receipts as "not given in the end". They were of the model that comes and goes, and the stall had cancelled its final reading. The record has five look-ups for them in that reading, none with an answer, and no refusal.
Their round was published with 76 phones, and 74 had been acknowledged. The kept folder has none of its receipts, so we could not compare those.
The checker takes a reading as done once it has begun. That is still so, and can only add false lines to a run that has failed already.

## The audit

[Its page](../tests/audit/PROMISES.md#results) has the final runs. Before them came a rehearsal of 22 runs, six at a time on four cores, and four seeds of chaos, which passed.

| Run | What failed | Cause | Outcome |
|---|---|---|---|
| `losses`, seed 1, rehearsal | The drill crashed. | It walked the folder of certificates while `keys replace-all` removed a temporary one. On Python 3.11 `rglob` then raises. | The audit's fault. It lists the files beforehand. The same walk was mended in another drill, the chaos tool and a test of backups. |
| `cramped`, seed 2, rehearsal | `arrived`, for one body | The server's kernel had it 0.254 s before closing was logged, and the check allows 0.25. That server was starved, and answered `round_closing` 3.5 s later. | Not settled. A close reads such a body for at most `flush_s`, here 0.5 s, and the check does not know that limit. The log cannot show whether it was reached. The phone had no receipt, and was told so. Nothing was changed. |
| `upgrade`, seed 12, final | The check crashed. | It asked a manifest of 0.4.0 for `grid_exponent`. The rehearsal's seed was private, and so never got there. | The audit was out of date. The same record passes the mended check, which still notices its four corruptions. |

The first mend of the last went by rounds, and failed on the round that was open across the upgrade. Its manifest states a grid, but the receipts that 0.4.0 gave in it have none.
The total follows from the receipts, exactly. Whoever recomputes that round's multipliers must know which release gave each receipt, and the drill now does.

## The soak

`python benchmarks/soak.py --rounds 2000` passed, with 30,328 receipts and no violation. [The benchmarks](../benchmarks/parts.md#two-thousand-rounds) have its table. Descriptors and the ledger's size were level.

| Round | 200 | 1,000 | 1,400 | 2,000 |
|---|---|---|---|---|
| An aggregator's memory, MB | 129.6 | 131.6 | 133.0 | 133.1 |

The last 600 rounds are level, but from round 1,000 it still grew by 1.5 MB. So the known issue holds as it is written, and stays.

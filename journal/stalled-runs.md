# A stalled chaos run checks its receipts

**The problem.** Eight of [44 runs of 0.5.0](final-fault-runs.md) failed a fault that demands 12 rounds in 45 s. A stall ended a run before its last reading, so their receipts were never checked.
They passed on more cores, which suggested starvation and showed nothing of those receipts.

## What a run does now

After a stall it starts and thaws every node, waits for one more round, and takes the usual last reading. It loses a minority for that reading only if all nodes became ready, since one that is refilling already counts as lost.
The model that comes and goes stays if the stall finds it unread. A reading counts only once it has ended, and the report gives `receipts_unchecked`. The run still fails.

| Option | Verdict |
|---|---|
| Note a slow pace, and go on with the faults | It helps one kind of stall only. Not built. |
| Let the other series finish their faults | They would stall behind the nodes that the first left down. Not built. |
| **Cancel all faults, and revive everything** | Chosen. Cuts and switches already healed when cancelled. The full volume did not. |

## The eight seeds again

The old records are gone, so these are new runs of the same seeds, at `81b9a742`. Each had three cores of a shared AMD EPYC, and other tests ran on those cores.
Two passed, and six stalled as before. **All 8,929 receipts of their published rounds were checked, with no violation.** The table is of the fault that demands the pace.

| Seed | Beside it | Rounds | Longest round | Cores idle |
|---|---|---|---|---|
| 9019, 9027, 9032, 9036, 9038, 9039 | Other tests and faults | 5 to 11 in 46 to 50 s | 6.8 to 12.5 s | 0% |
| 9012 | Other tests and faults | 13 in 32 s | 3.6 s | 0% |
| 9027 | Other faults | 12 in 47 s | 6.6 s | 5% |
| 9027, restarts | Nothing | 12 in 36 s | 3.3 s | 3% |
| 9027, pauses | Nothing | 12 in 31 s | 2.8 s | 19% |
| 9036, pauses | Nothing | 12 in 29 s | 3.0 s | 30% |

Each is one run. Seed 9029 ended before it drew that fault. The run of 47 s passed because the fault looks at its clock only between failures.

Rounds never stopped. Every stall had no idle time at all, and the same seed grew quicker as other work left its cores. So these stalls were the machine's: a masked run has about twenty servers, and three cores leave it no margin.
That the first eight had the same cause is likely, and can no longer be shown. A fault now reports how idle its cores were. No limit was changed.

## New seeds

CI draws the same cases each time, so `make test-new-seeds` shifts every simulation's seed, and reseeds Hypothesis and string hashes. Hunts for planted bugs skip there, since a miss is no fault of the product.
Its first run, with seed 1799483552, passed 1,047 tests. Five hit pytest's limit of 600 s, as the run had the lowest priority on full cores. With the same seed and the usual priority those five passed, in 59 s together.
The fuzzers' own seeds are not shifted.

# The last check of 0.6.0

These ran on `19020a1e`, before the last fixes to verdicts, cut uploads, declared spending and the end of a rescue. Other tests shared the 32 cores.

| Run | Outcome |
|---|---|
| The chaos of `make test-faults SEED=41000`: 12 seeds each of plain, private, masked, masked and private, and two masked models | 58 of 60 passed. All 60 had 79,199 receipts, 963 faults and no violation. |
| `make test-new-seeds SEED=40001` | 1,299 passed, and one failed. |
| `experiments/masked_storm/storm.py --seconds 150 --varied --wait-s 30`, seeds 9101 and 9102 | 5,680 receipts, 75 faults and no violation. 115 honest phones' layers were dropped as `too_small`. |
| `make demo` and `make test` from a fresh clone, on two cores | Both passed. The 4,718 tests took 83 minutes, and 325 more were skipped. |
| `layerfold demo --masked` | It passed. |

## What failed

All three were later put down to the tests: [the pace](bugs/the-pace-check-timed-the-holders-faults.md), [the slow aggregator](bugs/a-slow-aggregators-test-failed-by-chance.md) and [the port](bugs/tests-clashed-over-ports.md).

**Seed 41003 missed the pace twice,** with `--masked --private` and with `--masked --models 2`. While a minority kept pausing, 12 rounds took over 45 s. The cores were 44% and 13% idle, so unlike [the earlier stalls](stalled-runs.md) the first cannot be put down to the machine. The cause was not traced, and no limit was changed.

**A slow aggregator was given a layer to reduce,** in `test_a_slow_aggregator_only_sends_its_sums_and_a_leader_that_can_be_spared_too[3]`. The round had all its phones. The leader may have made its plan before that member's beat told its speed. That was not traced either.

**A storage test lost its port,** in one run of the whole suite beside other clusters on the same loopback: a node of `test_no_second_node_is_added_to_full_ones_while_the_first_has_copied_nothing` found its address in use. What took it was not traced.

## A record on the later code

A model that wrote none of the code ran `experiments/pressure_storm/run.sh` and the masked storm, on `6c02fd07` (seeds 4401 and 4411) and `888af57e` (4402 and 4412). They had 10,551 receipts and 114 faults, of up to 125 s. No receipt was lost or counted twice, and no version went back. No run had a restore, a rescue or a native phone.

Of 61 flags, 58 were readings of three scores that left out a small group of reports, and one was the known wait for key holders. **Two are unexplained.** In seed 4402, during and just after slow storage, a masked and a plain round stayed open for 59 and 46 s while `status` said that they were about to close. That was not repeated, and the harness is not ruled out.

## The audit

Of 42 runs of the audit on `19020a1e`, with seeds 41000 and 41001, 40 had no violation. The variant `tiny` had one with seed 41001, which was not traced.

### What was found later

**The 42nd run cannot be accounted for.** No output of those runs was kept, and no commit says more than the lines above. Without an earlier release, two seeds plan 50 runs, so the series was also cut short or partly chosen.
The 42nd may have been under way at the end, or have failed, or be a miscount. It must not be counted as a pass.

**The violation in `tiny` is still unexplained.** Its record was in a temporary folder, and its words only on a terminal. A failed run now moves to `build/failed-audits/`, with `violations.txt`.
`tiny` was then run again on the servers of 0.6.0:

| Runs | Conditions | Outcome |
|---|---|---|
| 4, with seed 41001 | By the model that recorded requests under faults | No violation |
| 20, of which 8 with seed 41001 | Two at a time on three cores, which is less than the audit asks for | No violation, in 29,675 receipts and 704 faults |
| 1, with seed 41001 | Three at a time on three cores, by mistake with no bytecode, so that each start compiled the source | **One violation, of `progress`.** Three others were stopped unfinished. |

The failure was traced. At 242 s, `kill_aggregator` began to wait for two versions, for which it allows 90 s. The first came at 275 s. Then the other series' `lose_the_punctual` killed every aggregator and four of the five storage nodes.
On those cores the aggregators took half a minute to join again, and single commands took 25 to 45 s. The second version came at 356 s. No receipt was lost, and no other check failed.

So a crowded machine can give exactly one violation with that seed: the 90 s of one series run on through the other's restart of nearly everything. The first run also shared its cores, which makes this the best guess.
It is no proof, since nobody knows which promise that run broke. The limit was left alone.

**At the release of 0.7.0 we looked once more, and found no further evidence.** We did not run `tiny` again: a pass on other source would say nothing of that run. One observation fits the guess. With no bytecode, on three full cores, a storage node of `layerfold chaos` took 13 s to over 45 s to start, and that run too failed by a limit of progress alone.
No test can show a failure of which nothing is known. So the line has left the README's list of open bugs, and [the guarantees' results](../docs/guarantees.md#results) state it instead.

The last check of 0.7.0 did then run `tiny` with seed 41001, once, and [it had no violation](final-check-of-0.7.0.md).

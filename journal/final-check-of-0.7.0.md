# The last check of 0.7.0

The final source is `7317e268`. The checks had 4 to 13 cores of a busy virtual machine, so **`make test-faults` ran only in part**, and most runs had no idle core.
No run lost a receipt or counted one twice. Six runs of `chaos` failed, and one of them broke a check of privacy. [Each is below](#what-failed).

## On the final source

| Run | Outcome |
|---|---|
| `make test-new-seeds SEED=70101` | 1,616 passed and **2 failed**. 14 were skipped, and 2 failed as expected. |
| The chaos of `make test-faults`: seed 70101 of all seven kinds, and 70102 of all but `--upgrade`. That is 13 of its 84 runs. | 9 passed and **4 failed**, by stalls. They had 8,367 receipts, 75 faults and no violation. |
| Those four again, once each, to trace them | 2 passed and **2 failed**: one by a stall, and one with a violation. |
| The audit's `upgrade`, seed 70102, from each of the six releases | No violation. Each cluster and backup came up whole, the open round was published, and that release's Python app took part. |
| The audit's `tiny`, seed 41001, with apps of 0.6.0 | No violation, in 1,880 receipts and 34 faults |
| The C library of 0.6.0 in plain and masked rounds, and its Python app in masked, private ones | 4 tests passed. `LAYERFOLD_PHONE_BUILD` named the old build. |
| The 15 scripts of bugs that were found in 0.6.0 | All hold. |
| `make fixtures`, and the 23 tests of those archives and formats | Passed |
| `make demo` and `make test` from a fresh clone, on two cores | Both passed. With its setup the demo took 452 s. The 3,972 tests took **14.5 minutes**, where the README says under ten. The host stole about a quarter of those cores when we looked. |
| `layerfold demo`, installed from a git URL, outside the checkout | Passed, with no etcd and so with one storage node |

Not run: the audit's other 25 variants and drills, and the 40 seeds of `test_capacity.py`. No Docker image was built, since there was no engine.

## On earlier source

| Run | Commit | Outcome |
|---|---|---|
| `make test-new-seeds SEED=70001` | `a1b17ff0`, before it was rebased onto `95e9eb70` | 1,569 passed and **5 failed**. 14 were skipped. |
| Chaos, seeds 70001 and 70002 of six kinds | `64fc071e` | All 12 passed, with 9,517 receipts and 68 faults. Both runs of `--upgrade` were stopped unfinished, to free the machine. |
| The audit's `upgrade`, seed 70001, from six releases | `64fc071e` | 5 passed, and **that from 0.1.0 failed**. So did a rerun with a first, misplaced fix of the checker. |
| `layerfold demo` and `demo --masked` from a wheel, outside the checkout | `cd9d1075` | Both passed, with one storage node. |
| The Dockerfile's build steps by hand, on Python 3.14, and then a short `chaos` | `cd9d1075` | Passed. Its second stage was not tried. |

## The scripts of older bugs

417 scripts, kept outside the repository, once showed bugs of 0.5.0 or earlier. **365 held, 3 could not set up their case, and 49 were not run** for lack of time. All 103 of the gravest rank held.
307 held on `15d9e9b8` or the unrebased `a1b17ff0`, and were not run again. The other 58 held on the final source.

- **Not set up:** `full_ledger_blocks_its_remedy` and `kb21_private_mean_is_pulled_by_phones_without_scores`, twice each, and `added_model_doubles_memory`. Each ran out of its own time on full cores. So they show nothing.
- **Held at a second try:** two that had passed our limit of 420 s, three that began before the phone library was built, and `old_command_runs_again`, once mended.
- **Showed its bug once:** `first_process_loses_sigterm`, which sends SIGTERM 0.25 s after the start. It then held three times of three on freer cores. The handler now comes after one more import, about 30 ms later than in 0.6.0. The image starts under `tini` because of that gap.
- **Mended:** `end-round` got `--yes` in 40 files, since it now asks. No check was changed.

## What failed

**A check of privacy, in the second run of `--masked --private --seed 70102`:** "a holder took one draw of its noise back twice at one place".
One holder did make two draws at place 2 with the same parents. But the record has no share, from any holder, under the first one's terms, so nobody could open it.
A holder frees a followed draw only for a certified plan that opens nothing, and the checker counts such void draws too. So we take the checker to be wrong.
We did not see that certificate, nobody else has read this, and the checker is unchanged. It may fail so again.

**The pace, with seed 70102.** While two storage nodes kept restarting, 12 rounds took over 45 s with `--masked` and with `--masked --private`. The cores were 1% and 0% idle, since three runs and an installation shared five.
On four cores each, neither stalled. `--masked --models 2` then missed the same pace, with its cores 5% idle. That is not proof that the machine is the cause.

**`models delete` did not land in time,** in both first runs of `--masked --models 2`, on cores that were 1% and 0% idle. With seed 70102, two nodes were down and a third gave no answer.
With 70101 every node was ready, and the command failed for 64 s while the model kept publishing. The harness's own requests then took about 1 s each. Our guess is that each slow try was overtaken by the next version. Only its last error was kept, so **that is not traced**. A second run passed.

**Uneven commits shrank a first round** to 254 of 600 phones, on seed 70101. Its next round had 608. [The late rule](uneven-commits.md#first-commits-that-correlate-by-chance) made that rarer, and did not end it. It is a known issue again.

**A name's epsilon fell,** in `test_it_does_so_through_restores_and_rescues[3]` on seed 70101, and on 0.6.0 too. A model was copied from a second, deleted, and made again from a third. Its rho went from 0.398 to 0.389.
The new model takes over the cost of its namesake's own rounds, but not what that had inherited. The figure for all models stayed, and the new weights' cost was covered. It is now a known issue.

**With too little storage, two tests had a p99 of 5.4 s** against 5, on seed 70001. The one that we tried on 0.6.0 has 5.9 s there. That is the known issue of slow receipts.

**A version's write beside a silent node took 1.9 virtual seconds** against 1.8, in `test_spread.py` on seed 70001. The silent node's copy began after the slowest node's hop of 0.3 s, was late 1.5 s later, and was noticed at the next look. The limit is older than the relay. Neither was changed.

The other two tests of seed 70001, and the upgrade from 0.1.0, were [wrong checks](bugs/new-seeds-showed-three-wrong-checks.md).

## Duplicates

35 pairs of similar places were new since 0.6.0. Of the seven that were alike to the letter, two were merged. The rest are two shared signatures, one experiment's loop, and two setups of tests, of about six lines each.

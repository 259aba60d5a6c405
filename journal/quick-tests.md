# A quick run, and a quicker whole suite

On 0.6.0, `make test` took 83 minutes on two cores, and CI about 25 on 32. Nobody ran the suite before a commit, and [the short list of files](tiers-and-reference.md) that stood in for it left out the forced races.
The targets were ten minutes for `make test` on two cores from a fresh clone, and 15 for CI, with no test less strict.

All figures are from a virtual machine whose other cores were busy. A *core-second* counts the test's process and every process that it waited for.

## Where the time goes

One run of all 5,089 tests, with forked servers, on five saturated cores with nine workers. It took 32 minutes, and no test failed.

| Tests | Count | Core-seconds | Seconds by the clock, added up |
|---|---|---|---|
| Those that start a process | 1,161 | 5,478 | 11,916 |
| The others | 3,928 | 2,410 | 4,875 |
| *Those of at most 0.5 core-seconds and 3 s, with the promises and races* | 3,266 | 309 | 825 |
| *The same up to 1 core-second* | 3,653 | 601 | 1,423 |

Ten minutes on two cores are 1,200 core-seconds, and `make setup` takes 145 s of the ten minutes. No trick fits 7,888 into that, so `make test` has to choose.

## What each change gains by itself

| Change | Gain | How it was found |
|---|---|---|
| Choosing by cost | From 83 minutes to 370 and 373 s, or 515 and 535 s with `make setup` | Two runs from fresh clones, on two cores. Four and three tests failed in them, from other changes. |
| Forking servers | 18% of the processor time of tests with servers: 81 and 84 core-seconds became 67 and 68, with the parents' own starts | 21 such tests, alternately, on two cores. By the clock there was no clear gain: 50, 52 and 63 s became 55, 55 and 48, as one long test varied. |
| Writing bytecode, where the environment forbids it | Collecting the tests takes 16 s in place of 36, in each worker. A server no longer compiles the source. | One run each, on busy cores |
| 20 workers for clusters, in place of 10 | 1,699 s to 889 s | Arithmetic on the recorded times: `experiments/deal_tests.py` |
| Eight more workers for tests without processes | 1,699 s to 1,215 s, or 889 s to 647 s | The same |
| The longest first | 1,699 s to 1,676 s, or 647 s to 599 s | The same |
| Sharing clusters | Not done. At most about 1%. | See below |

The arithmetic takes each test's time on saturated cores as fixed, so it shows proportions, and is no forecast.

## Choosing the tests

| Option | Why or why not |
|---|---|
| A list of files | It was the last choice, and it went stale. Most files mix cheap tests with costly ones, and a new file never joined. |
| A mark on each slow test | Someone must judge every new test, and nothing notices a wrong mark. |
| A time limit that fails or skips a test | The result would depend on the machine. |
| **A table of measured costs, with a guess for new tests** | The last entry refused this as "hundreds of entries that nobody would keep up". But nobody has to: `make test-all` writes the table, and a test without a row takes its neighbours' median. |

The table has a row for each function and not for each case, which halves it, and outlasts a change of parameters.
The bound is half a core-second and not one. The 3,266 cheapest tests should cost about 380 core-seconds with all the simulations of the close, yet the run took 711. Four workers each import everything and rewrite the assertions, new tests had no rows, and two [hunts for planted bugs](tiers-and-reference.md#seeds) had outdated seeds. The 290 more of a higher bound would not have fitted.

## Forking servers

A server's imports take 0.9 to 1.7 core-seconds. `tests/running/forks.py` replaces the step of `subprocess.Popen` that starts a program, so neither the product nor any test's own launcher had to change.
The other choice was an option of `LocalCluster`, with a stand-in for `Popen`. That would have put test code in the product, and missed the tests' own launchers.

| How a fork could differ | What is done |
|---|---|
| The server is the preloaded parent's child, so a test cannot wait for it | The parent forks twice, and the test's process is a subreaper for that moment. It adopts the server. |
| All forks of a parent have one hash seed, which would hide servers that disagree over the order of a set | Each worker has up to six parents. No two live servers of a role come from one, and a restart takes another. Failing that, the start is real. |
| Imports read the environment | It must equal the parent's, but for three variables that are read later. Otherwise the start is real. |
| Random numbers repeat | Python and OpenSSL reseed after a fork, and libsodium asks the kernel. NumPy's global generator is reseeded. No module of the servers draws at import. |
| A thread is lost | The parent asserts that it has only one. |
| A missing import is hidden, since the parent has them all | The promises, chaos, the audit and the tutorial start really, as does each worker's first server. |
| A test waits for a parent to load, while its other servers time out | It never waits. Until a parent has loaded, starts are real. |

The guess was a quarter of the whole suite. It is less, because chaos, the audit, the simulations and the phone library gain nothing.
The worry was that tests relied on the second that a restart took. None did in the run above. The storage rig had, and [was mended first](bugs/tests-clashed-over-ports.md).

## Sharing clusters

The aggregator's and the holders' tests already share a cluster for each file. For the rest, forking took the gain away. A whole test on the default cluster now costs 0.6 to 1.2 core-seconds, and about 100 tests use that cluster unchanged.
They would have to run as a second model, while many are about the first model, the keys or the whole cluster's status. That would weaken them, for about 1% of the suite.

## Workers, and CI

The bound of ten workers was there because load changes fault tests. But the suite passed with nine workers on five cores, and 20 on 32 is a third of that load.
One run of pytest holds both pools, so a worker that runs out of clusters helps with the rest. Two runs side by side would have needed no scheduler, and could not do that.

CI's other checks, each alone on three cores:

| Check | Seconds | Core-seconds |
|---|---|---|
| The phone library under sanitizers | 457 | 1,317 |
| Python 3.15 | 325 | 623 |
| arm64 | 161 | 374 |
| The C under sanitizers | 112 | 203 |
| The oldest ONNX Runtime | 59 | 155 |
| The lowest versions | 48 | 75 |

They ran in two chains on 12 cores, after lint and the phone library's build. They now run in five chains on 16, with lint and `make test`, and the build runs beside `make setup`.
With under 16 cores, CI runs one check after another.

The first run of this shape took 1,451 s, on 32 cores that other work had loaded to nearly three times their number. Setup took 149 s, and the whole suite 883 s. It had failures from other changes, and taught two things:

- **`make test` was held to two cores,** to show the README's promise. The whole suite used those too, so it took 916 s and ended after it. It now shares the spare cores.
- **Two tests hung for 600 s on Python 3.15,** which set the length of the run. That job had been running with four workers, and now has eight.

## CI on a quiet machine

With only one small test cluster beside it, `.ci/run` on a clean clone of `ce98a6f6` took 637 s on 32 cores. The set-up was 105 s of that, and `make test-all` 532 s, for 5,466 tests. One test failed, because a table of routes lacked a new one.
The next two runs passed, in 683 s on `60ce1bb5` and 685 s on `99b3848d`.

# Tiers of tests, and a generated reference

CI took 1,133 and 1,253 s on 32 cores, one step after another. The suite was about 720 s of that, with ten workers, and four later runs 205 to 320 s without their builds. No smaller set served daily work.

## Tiers

| Option | Why or why not |
|---|---|
| Every test that starts no process | The first guess, and wrong: the simulation alone takes about twelve processor minutes, and the five promises on real processes are worth their time. |
| A mark on each slow test, or a file of recorded times | Hundreds of entries that nobody would keep up. |
| **A list of files, chosen from their times** (`tests/tiers.sh`) | 1,388 tests in 147 s on two shared cores. A new slow file cannot join by accident, though a new test in a listed file can. |

CI now installs side by side, and runs the sanitizers, arm64, the lowest versions and Python 3.15 beside the suite. Those are held to three eighths of the cores, because a build on
all 32 could make a test's server miss a heartbeat. The suite keeps its ten workers, since more would change the load under every fault test.

Python 3.15 broke nothing. It warned that a 64-bit seed was being cut to 32 bits on its way into C, so the caller now cuts it.

## Seeds

Four tests searched for a storm that shows a planted bug. Of their twelve cases, seven are found by seed 0, and the others by 2, 3, 4, 23 and 26. The last two took 37 and 70 s.
Running only the recorded seed would fail after most changes to the servers, which reshuffle every storm. So it is tried first, the search follows, and a warning names the new seed.
The seeds and the verdicts are as before, in 12 storms where there were 70. Forty minutes of other changes then outdated three of those five records, so the search has to stay.

## The reference

Six tables in the manual repeated the settings' defaults, and none had a key holder's. The fields already had strings under them, so those became the one source, and a field without one stops `make reference`.
`Meta(description=...)` would have needed no parsing, but puts prose inside each type. The pages are committed, so that they can be read without a build, and a test compares them with the source.
A first draft read an option's choices from Typer's `type`, which 0.37 no longer has. They now come from our own annotations.

## Circles

The packages had none, but three of the aggregator's folders each formed one with `schemes/`, which held both the interface and the kinds. Moving the interface to `state/`, and handing the tracker a function that opens a scheme, ended all three.

## The protocol, the client and the metrics

The pages for phone teams had 14,900 words, and many were tables that repeated the code. Those had drifted. They lacked two routes (`/v1/sealed/` and `/v1/models`), `Receipt`'s `cell` and
`MakerFigures`' `channel`, and the rule for `key_revoked` did not say that a masked round's `terms` must match too. No page listed the metrics.
`scripts/reference.py` now writes routes, refusals, messages, the Python interface and metrics from the strings in the source, and the same seven pages have 8,400 words.

- **A generated table cannot check the code.** A test read each reason's status and kind from the manual, and would now have compared the code with itself. It has its own list instead.
- **The phones' routes are a `match` statement**, so the script reads its cases. Turning it into a table would have changed the servers' busiest path for the sake of a page.
- **The packed formats and the arithmetic stay hand-written**, since the independent checkers are written from them. Their vectors are data, in `docs/vectors.json`.
- The script now imports PyTorch for the trainer's signatures, and takes about 6 s.

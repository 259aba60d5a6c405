# Where the operator's commands spent their time

We timed each command as a user runs it, on a tiny model, on 1.8 GB and after 1,000 real rounds
(`benchmarks/operator_commands.py`). These are single runs on a 32-core machine with a load average between 60 and 130, so
only large differences mean anything. We expected the big model to be the problem. The two worst cases were small files.

| Case | First | Now | Cause and change |
|---|---|---|---|
| `restore`, 1,000 versions | 66.6 s | 6.5 s | One request and one sync on a majority for each small file. They now go 128 at a time. |
| `backup`, 1,000 versions | 34.0 s | 18.3 s | See below. |
| `init`, 1.8 GB | 20.7 s | 12.6 s | The safetensors reader copied every tensor, once to check it and once to store it. Files are now mapped. |
| `export`, 1.8 GB | 12.7 s | 6.7 s | It fetched, then wrote, one thing at a time. Shards are now planned from the manifest's sizes, and two are in hand at once. |
| `status`, any | 2.4 s | 0.6 to 1.2 s | Importing ml_dtypes 0.7.0 takes 0.77 core-s, against 0.007 for 0.6.0, which casts as fast. |

## A wrong guess about syncing

The backup first wrote each file through a temporary folder, with its own sync. Writing them all and syncing one after
another at the end halved the processor time, from 33 to 15 core-s, and left the wall time at 33.8 s. We had assumed that
the first sync would carry the others to disk. It does not. For 3,000 files of 5 kB, one thread took 8.2 and 12.4 s to sync
them, and 16 threads took 0.6 s both times, because concurrent syncs share a commit.

## One writer for every file

The safetensors library writes a file's metadata in a random order, so two exports of one version differed. Exports now use
the writer that layers use, which sends each tensor to the file from where it lies. With that, layer files joined in huge
pages and [a cheaper transport](blob-transport.md), at a load average of about 20 and one run each, `init` of 1.8 GB went from
6.4 to 3.8 s and `export` from 4.5 to 3.1 s. Neither `export` nor `status` grows with the number of versions.

## A silent first aggregator

A command tried the aggregators in the order of its settings, and a silent one cost 15 s for each new client. With a site lost, `settings`, `release` and `revert` took 35 to 38 s, against 2.
A client now begins with the first aggregator to pass `/readyz`, and the first in the list has a head start of 0.5 s. With a site lost, those commands take 2 to 8 s. A sound cluster pays one more request.

Three other ways were not built. Remembering the server that answered still pays one time-out for each command. A shorter time-out would cut off slow commands. Sending the command itself to several servers would repeat a change.
`status` still waits 10 s, because it asks every aggregator in order to name the silent ones.

## With 32 models, beside 0.6.0

`python benchmarks/operator_commands.py small tallow many many_tenth`, in turns with 0.6.0's Python, three times each. The command, three nodes and an aggregator shared two cores of a Xeon, at a load average of 30 to 100 from other work. One of the new runs also overlapped with a stray run of our own.
**Runs of the same code differed up to threefold,** so no difference between the two columns below is shown to be real. Every model is at version 0. With 32, `init` adds the last, and `export` writes it.

The floor is 0.36 s, which Python takes to import aiohttp, typer, msgspec and jwt, plus a synced copy of the bytes. That is three copies where three nodes share the disk. For 3,136 files it is at least the 1.7 s that eight bare threads took to write and sync them.

| Models | Seconds: median (range) | 0.6.0 | 0.7.0 | Floor |
|---|---|---|---|---|
| 1 MB | `init` | 1.3 (1.1–2.3) | 1.6 (0.9–2.8) | 0.4 |
| 1 MB | `status` | 0.8 (0.7–0.8) | 1.2 (0.9–2.0) | 0.4 |
| 1 MB | `export` | 0.6 (0.6–0.9) | 0.9 (0.8–1.1) | 0.4 |
| 1 MB | `backup` | 0.8 (0.8–0.9) | 1.1 (0.8–1.3) | 0.4 |
| 1 MB | `restore` | 1.2 (1.1–1.5) | 1.1 (1.1–1.5) | 0.4 |
| Tallow | `init` | 1.9 (1.9–3.0) | 2.3 (1.9–3.5) | 1.6 |
| Tallow | `status` | 0.9 (0.7–1.4) | 1.0 (0.7–1.0) | 0.4 |
| Tallow | `export` | 0.9 (0.8–1.8) | 0.9 (0.9–1.0) | 0.6 |
| Tallow | `backup` | 1.2 (1.1–1.9) | 1.3 (1.1–1.5) | 0.8 |
| Tallow | `restore` | 2.3 (2.0–2.7) | 2.8 (2.5–2.8) | 1.6 |
| 32 of 1 MB | `init` | 2.1 (2.0–2.2) | 2.3 (1.4–3.0) | 0.4 |
| 32 of 1 MB | `status` | 1.3 (1.2–1.3) | 1.2 (0.6–1.4) | 0.4 |
| 32 of 1 MB | `export` | 0.9 (0.6–0.9) | 0.6 (0.5–0.9) | 0.4 |
| 32 of 1 MB | `backup` | 8.0 (6.3–9.0) | 4.6 (3.3–6.7) | 2.1 |
| 32 of 1 MB | `restore` | 6.5 (5.5–12.5) | 6.8 (3.3–10.4) | 5.5 |
| 32 of a tenth | `init` | 2.2 (1.6–2.5) | 2.1 (1.5–3.4) | 0.5 |
| 32 of a tenth | `status` | 1.3 (1.1–1.4) | 1.1 (1.0–1.2) | 0.4 |
| 32 of a tenth | `export` | 0.8 (0.7–0.9) | 0.7 (0.6–1.2) | 0.4 |
| 32 of a tenth | `backup` | 7.8 (7.7–10.7) | 7.0 (5.0–10.6) | 2.1 |
| 32 of a tenth | `restore` | 12.7 (11.4–21.2) | 13.7 (11.6–16.3) | 5.5 |
| The stand-in, one run | `init` | 5.7 | 7.0 | 2.3, with PyTorch's import |
| | `kit` | 18.1 | 18.3 | 4.2 for the imports alone |

`kit` needs a real model, so it was not timed on the Tallow shape. A third of its time is PyTorch's tracing, a quarter is imports, and a fifth is the export to ONNX. It runs once for a model, so we left it.

The worst gap in our own code was the backup of many small files, at 2 ms a file. Each went to a thread three times, and synced its folder too. Three changes were made together, and not timed apart:

- The folder is listed once, so a file that is not there is not tried first.
- Files that are there are checked twelve to a trip. `restore` verifies in the same way.
- The folder is synced once for a model, and no longer after each file too. A draft no longer tries to remove a folder that it never had.

| 32 models of 1 MB on one running cluster, five times in turns, s | Before | After |
|---|---|---|
| The first `backup` | 6.7 (6.6–8.1) | 6.5 (5.8–6.9) |
| ... its core-seconds | 7.5 (7.2–8.6) | 6.3 (6.2–6.5) |
| `backup` again | 2.3 (2.0–2.3) | 1.9 (1.8–2.5) |
| `restore --check` | 1.8 (1.7–2.0) | 1.3 (1.2–1.7) |

**That is a small gain.** We had blamed the syncs, but writing the same files with none still takes 0.8 to 1.0 s, against 1.7.

## What is left

- A backup asks for each file by itself, and that is most of what it takes above the floor. A request for several blobs would need a new route on the nodes. Files of the Tallow shape are large enough not to feel it.
- `backup` and `restore` take the models one after another, which will show between distant sites. That was not measured.
- Every command spends about 0.4 s more than the floor in imports, of which numpy and typer's pydantic are the largest.

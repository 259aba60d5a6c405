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

## What is left

A backup of 1,000 versions takes 10.6 s, because it still asks for each small file by itself.

# What the fixes since 0.5.0 cost the servers

`layerfold bench --lean --tls --phones 5000 --senders 200 --processes 8`, flat out with no downloads, on 32 AMD EPYC vCPUs. `ed39892f` and `849d9865` ran in turns, on new seeds, and every total was verified. The first old run met a busy host.

| Three runs each | Core-seconds | Receipt p99, s | Close, s | Round, s | MB an upload |
|---|---|---|---|---|---|
| Plain, before | 104, 75, 69 | 6.3, 4.4, 4.2 | 1.8, 1.4, 1.4 | 17, 13, 13 | 4.2 |
| Plain, after | 83, 75, 75 | 4.8, 4.2, 4.5 | 2.0, 2.1, 2.3 | 15, 14, 15 | 4.2 |
| Masked, before | 161, 137, 137 | 9.7, 7.3, 8.8 | 2.9, 2.6, 2.5 | 29, 26, 26 | 7.5 |
| Masked, after | 285, 255, 259 | 12.1, 12.8, 13.4 | 3.8, 3.3, 3.2 | 56, 53, 52 | 11.2 |

A close takes about 0.7 s longer, probably since a version now goes whole to every node. Sending logs inside TLS again was expected to add 14 core-seconds, and that does not show beside the spread of the runs.
The masked round costs about what it did after [its own change](masks-one-length.md#servers). No fix was timed alone.

## With commitments, and the later fixes to admission and storage

The same, with `6a181f87`. Again the first old run met a busy host.

| Three runs each | Core-seconds | Receipt p99, s | Close, s | Round, s | MB an upload |
|---|---|---|---|---|---|
| Plain, before | 99, 80, 71 | 5.5, 5.2, 4.0 | 1.6, 1.6, 1.5 | 16, 15, 12 | 4.2 |
| Plain, after | 81, 79, 82 | 5.0, 5.1, 4.8 | 2.1, 2.2, 2.2 | 15, 14, 15 | 4.2 |
| Masked, before | 176, 144, 156 | 9.3, 8.6, 9.9 | 3.3, 2.6, 3.0 | 33, 28, 30 | 7.5 |
| Masked, after | 295, 291, 287 | 14.2, 13.7, 15.1 | 4.2, 4.1, 3.7 | 58, 58, 58 | 11.2 |

By the medians, a masked round costs 1.86 times what it did in 0.5.0, against 1.89 above. So the commitments do not show.

# Rehearsing the operations page

## The problem

Tests start servers on loopback, as one user, from settings that the test wrote. A deployment has host names, an
unprivileged user, read-only settings and an installed package. No container engine or running systemd was at hand.

| Option | Verdict |
|---|---|
| Check the files' syntax only | Done, but it starts nothing. |
| 127.0.0.2 and its neighbours | In the test suite, as it needs no root. It has no host names to resolve. |
| A network namespace for each host, with its own name and mounts | Chosen for the rehearsal: `experiments/rehearse_operations.sh`. It cannot try systemd's sandbox or the image's build. |

## Results

The Tallow shape, a goal of 12 phones, TLS throughout, three storage nodes and two aggregators, on 32 cores with a load
average of 50 to 170 from other work. Phones played rounds through the restarts and losses, and recomputed each
version's totals.

| Step | First run | Second run | Third run |
|---|---|---|---|
| Rolling restart of five servers | 45 s | 24 s | 32 s |
| Replacing a dead storage host, with its refill | 28 s | 23 s | 23 s |
| From starting on empty disks to a restored model | 9 s | 12 s | 15 s |
| A new authority, with every server stopped | not run | 12 s | 10 s |
| Versions verified | 15 of 15 | 13 of 13 | 22 of 22 |

The second run's last line said 13 of 27. The script had counted the simulator's progress messages as versions.

## What trying things as a user found

- Version numbers after a restore overflow a 32-bit integer: see [the second client](second-client.md).
- The cap on a maker's share was applied by each aggregator to its own uploads in flight. With two aggregators and twelve
  phones sending at once, one maker passed its three places. A test with one aggregator cannot show that. The cap is now
  kept in the ledger.
- Writing down how long an update can stay on a disk showed that a body had an idle limit and no overall one. It now
  ends with its round.
- The web page took 2.4 to 3.4 s to redraw 1,024 layers, and polls every 2 s. With at most 4,000 cells and one shared number
  formatter it takes 0.10 to 0.16 s.

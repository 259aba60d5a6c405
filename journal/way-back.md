# Does admission always find its way back?

Several bugs had one shape: a measurement that only refusals kept alive. `tests/simulation/test_way_back.py` looks for more. Real aggregators in virtual time suffer up to three overlapping faults, and in half the runs a phone then nags at both doors. Honest phones must be counted at 80% of the calm pace over the next minute, and again in the 30 s after it.

Of seeds 100 to 199, which had no part in writing it, 98 passed. Seeds 114 and 163 failed the second window, at 2.8 and 0.03 phones a second for a calm 4. In both, slow commits had made a long line, the first minute counted 6.5 and 9.0 a second, and the round then rested ahead of its schedule: 673 and 700 phones, where a calm one has about 665 and 682. Seed 43 did the same.

That was a bug. Phones that stood in line were overdue, so admission took them for vanished and replaced them, at up to twice the pace, just when it could count none: 699 were invited by a time that called for 467. A server that has kept an upload out in the last 5 s now replaces nobody. A first try went by the limit on invitations, which a stalled commit does not set, and mended none of the three.

Seeds 1,000 to 1,099 were then run for the first time, and all passed: `LAYERFOLD_WAY_BACK_SEEDS=1000:1100`.

The first version judged the seconds from 30 to 60, and failed on seed 0 with the same burst and rest. It also held a lock across a simulated crash, which looked like a door that never opened again.

Downloads and the CDN are not in it. `tests/simulation/test_capacity.py` and `tests/aggregator/test_load.py` have those.

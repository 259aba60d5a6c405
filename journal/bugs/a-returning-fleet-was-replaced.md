# The phones that sat out an outage were all replaced

- **Found by** a model that measured a fleet's return from an outage, and reproduced by another in simulated time.
- **How it showed.** One run of two counted only half of the phones that were on time. The others trained, and were told `stale`.
- **Cause.** A round's clock stands still while the ledger is down, but its invitations aged by the process's own clock. Afterwards every phone that was out looked as if it had vanished. The flood of check-ins took their places at once, and both crowds then uploaded. An aggregator that had been restarted dated them by the round's clock, so the share depended on who had survived.
- **Fix.** Invitations do not age while the cluster serves nobody.
- **Test.** `tests/simulation/test_returning_fleet.py`. In `experiments/returning_fleet.py`, an outage of 200 s that begins when all are out counted 65 to 73% of on-time phones before, and 91 to 95% after.
- **Cost.** Phones that did vanish in the outage are replaced one trip later.
- **Tries.** We first suspected the aggregator's death, which changed nothing in 26 simulated cases and one real round under a flood. Those had few phones out when the outage began. The first report's own run was not repeated.

## When only the phones' network is down

The first fix left this case at 74 to 82%, and we wrote that servers cannot tell it from phones that vanish. They can: phones vanish one by one, but in an outage the check-ins stop too.

- **Fix.** `admission/hush.py`. Invitations also do not age in a silence in which this server has missed 20 check-ins at its usual rate, and no server has invited or counted a phone. The silence is measured on the clock of time served, so an outage of the ledger is not allowed for twice.
- **Result.** `experiments/returning_fleet.py network`, an outage of 70 s, in five cases: 74, 78, 82, 78 and 74% of on-time phones were counted before, and 99, 99, 100, 98 and 99% now.
- **Test.** The same file. It also checks that phones which vanish while others check in are still replaced.
- **Cost.** The five rounds were published 14 to 90 s after the network's return, and before 14 to 27 s, since the flood no longer fills them. A small fleet that falls silent by itself is taken for an outage, so its vanished phones are replaced one silence later. With `invite_s=0` the rule is off, because a whole cohort is silent while it trains.
- **Not covered.** An outage of one carrier among several still looks like phones that vanish. And the deadline runs on, so a round that has its quorum closes on time without the phones that are cut off.

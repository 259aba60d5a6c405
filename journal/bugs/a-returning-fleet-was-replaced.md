# The phones that sat out an outage were all replaced

- **Found by** a model that measured a fleet's return from an outage, and reproduced by another in simulated time.
- **How it showed.** One run of two counted only half of the phones that were on time. The others trained, and were told `stale`.
- **Cause.** A round's clock stands still while the ledger is down, but its invitations aged by the process's own clock. Afterwards every phone that was out looked as if it had vanished. The flood of check-ins took their places at once, and both crowds then uploaded. An aggregator that had been restarted dated them by the round's clock, so the share depended on who had survived.
- **Fix.** Invitations do not age while the cluster serves nobody.
- **Test.** `tests/simulation/test_returning_fleet.py`. In `experiments/returning_fleet.py`, an outage of 200 s that begins when all are out counted 65 to 73% of on-time phones before, and 91 to 95% after.
- **Cost.** Phones that did vanish in the outage are replaced one trip later.
- **Tries, and what remains.** We first suspected the aggregator's death, which changed nothing in 26 simulated cases and one real round under a flood. Those had few phones out when the outage began. The first report's own run was not repeated. If the servers run and only the phones' network is down, the servers cannot tell that from phones that vanish, and the same case counts 74 to 81%.

# A rolling restart could not mend a broken cluster

- **Found by** models testing upgrades, the operator's commands and the chart of 0.7.0.
- **How it showed.** `install --restart` and the chart's job refused to restart a node that was already down, since that "would stop the rounds". So a cut upgrade could not be run again, a release that took the ledger down could not be undone, and Helm could not mend a mistyped image. `install` also stopped a node 25 s after another had died, and jammed on a new authority.
- **Causes.** The rule asked only whether the others were ready, and never what the server itself still gave. The order of hosts was fixed at the start. One look served for both of a host's servers, with the aggregator's drain between. A host got its folder only in its own turn. `--all-at-once` asked the ledger about masked rounds of 0.5.0 between any two releases.
- **Fix.** `operator/rolling.py` has one rule for both. A server that gives the rounds nothing may always be restarted: a node with no process, an aggregator that is not ready, or a node that is not ready while no aggregator and no majority is. Any other node that is not ready may hold a needed vote, and waits like a ready one. Each turn goes to whichever machine a fresh look allows. `install` looks again after the drain, and starts the aggregator again if it gives up. It gives every host a new authority before the first restart, and refuses if a running host is left out.
- **Why the host is asked.** A node that does not answer the operator's machine may be behind a firewall, and still vote. So only systemd, or the pod's status, says that it has stopped.
- **Tests.** `test_a_rolling_restart_mends_a_broken_cluster_and_breaks_no_sound_one` and the two before it in `tests/deploy/test_install.py`, and `test_the_charts_job_replaces_one_pod_at_a_time_and_stops_at_a_broken_one` in `tests/deploy/test_chart.py`.
- **Cost.** One ssh call at each look for each chosen node that is not ready.
- **Left.** A host whose node is down and whose aggregator is the only ready one is not restarted in turn. `install` without `--restart` starts that node, and `--all-at-once` replaces it.

# Silent storage nodes made `/metrics` time out

- **Found by** a model testing from outside.
- **How it showed.** With ledger nodes, the storage nodes froze just after a publication. Scrapes took 12 to 60 s, so Prometheus gave up, and only the alert for
  a missing aggregator could fire.
- **Cause.** Only the first read of a status had a deadline. It then read files in several steps, each of up to 15 s.
- **Fix.** One deadline of 7.5 s covers the request. The nodes' health comes first, and all files share 6 s, or 0.5 s if most nodes are out of reach. What has
  not come is left out, with a warning, and goes on loading for the next request.
- **Test.** `test_silent_storage_nodes_cost_a_status_only_its_history`, in `tests/simulation/test_status.py`.
- **Cost.** None.

# One aggregator that was cut off said that rounds had stopped

- **Found by** a model using the product as an operator would.
- **How it showed.** The first aggregator in the settings lost its routes to two of three storage hosts. While versions were published and `nodes list` showed
  three ready nodes, `status` said `stalled`, that storage had no majority, and to empty the two nodes and declare them lost if their data was gone. The alert
  for storage nodes would have paged for both.
- **Cause.** An aggregator gave the nodes that it could reach as the cluster's state, even when it had just read the ledger, which proves that a majority runs.
  The command chose among statuses by version and count, so the first won a tie. The alert took the worst view.
- **Fix.** That a node is down is treated as one server's view, and all else as the node's own word. An aggregator that misses most nodes while another beats
  without trouble gives the round's real state and a warning about itself. Beside a ledger that answers, or from an aggregator that misses any node,
  `declare-lost` is never advised: only the command does that, from its own survey. The command takes the status that reaches most nodes, and warns of each
  aggregator that misses a live one. The alert takes the best view.
- **A slip in the fix.** With two nodes down and the third not yet aware of it, the command then said that the nodes were ready and the ledger slow. The full
  suite caught it. That sentence now needs a majority that says so.
- **Test.** `test_one_aggregator_that_is_cut_off_does_not_say_that_rounds_have_stopped` in `tests/simulation/test_status.py`,
  `test_no_disk_is_given_up_on_one_aggregators_view_or_beside_a_stranger_or_a_ledger_that_answers` in `tests/storage/test_outage.py`, and a case in
  `deploy/alerts_test.yml`.
- **Cost.** In a real loss of most nodes, the page names them and refers to `layerfold status` for the remedy.

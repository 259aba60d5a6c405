# A restart beside a dead node stopped the rounds

- **Found by** a model testing the storage nodes. The manual stated it as a rule.
- **How it showed.** One node of four was dead, and another was restarted in good order. No round closed in 90 s.
- **Cause.** Nothing could show that the restarted disk was not an old copy.
- **Not fixed.** [Having the others vouch for a stop in good order](../farewell.md) ended the wait, but could lose a write, and was taken out.
- **Other tries.** [Two rules failed](../one-of-four.md) before that one. [Among three the wait is necessary](../necessary-waits.md), and two more ways for four were not built.
- **Test.** `tests/known_issues/scripts/stalls/restart_beside_a_dead_node_stops_rounds.py` is expected to fail.
- **Cost.** None, since it is open.

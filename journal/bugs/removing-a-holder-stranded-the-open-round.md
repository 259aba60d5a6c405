# `holders remove` stranded a round with receipts

**Found by** a model testing masked rounds under faults.

**How it showed.** One of three holders was replaced, and still ran. The round waited, `status` advised `end-round`, and that dropped all 20 updates.

**Cause.** A seat counted from the next round, but its link went at once.

**Fix.** The ledger keeps the seats beside the terms, and a removed holder is asked until that round is published. Only if it is silent too does `end-round` give up.

**Test.** `test_a_removed_holder_is_asked_until_its_round_is_published` in `tests/simulation/test_holder_faults.py`.

**Cost.** Not measured.

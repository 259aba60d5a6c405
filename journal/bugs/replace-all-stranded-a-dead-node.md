# `keys replace-all` left no way to retire a dead node

**Found by** a model testing the operator's tools.

**How it showed.** One storage host was off. The manual said to retire it in step 2, but by then the operator's certificate was of the new authority, which no running node knew. Restarting the others stopped the ledger until `nodes declare-lost`.

**Cause.** The command first looked at the nodes in its last step.

**Fix.** It refuses before it changes anything while a node does not answer, and the manual says to retire it first.

**Test.** `test_no_key_is_touched_while_a_node_cannot_take_the_new_ones` in `tests/trust/test_leak.py`.

**Cost.** None: it could not finish without that node before either.

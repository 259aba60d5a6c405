# A frozen node held `nodes retire` past `--wait`

- **Found by** a model reading the changes of nodes.
- **How it showed.** A node that froze while it hashed files for the command held it for that call's 120 s, whatever `--wait` said.
- **Cause.** The deadline was looked at only between steps, and only after one that had failed.
- **Fix.** One time limit round all the steps, 10 s after the wait. A step may be cut anywhere, as when the command is killed.
- **Test.** `test_a_node_that_freezes_while_it_hashes_holds_no_change_past_its_wait`, in `tests/storage/test_membership.py`.
- **Cost.** None. The looks at the old node and the newcomer come before the wait, and have limits of their own, of 20 s each.

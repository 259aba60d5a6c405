# `nodes retire` let the last sound copy of an older version go

- **Found by** a model reading its own fix for [the newest pieces](retire-dropped-a-needed-node.md), and then shown on three real nodes.
- **How it showed.** An older version's files had rotted on one node of three, and no scrub had come by. The other two were retired and erased, as the command allowed. The version was gone.
- **Cause.** The nodes hashed only the open round and the newest version. Older ones are whole on every node, so one retirement cannot lose them to a minority. But the minority shrinks with the list, and unfound rot does not.
- **Fix.** After a storage node has left the list, the command has each file of each kept version hashed on one node that stays (`storage/last_copies.py`). A node that finds damage mends it, from the one that left if need be.
  The command returns once every file has a sound copy, or the node that left has none either.
- **As first landed,** it never ended beside nodes of 0.3.0, which cannot say what is sound. A model testing the change found that. Only upgraded nodes are now asked, and with none the command refuses before it changes anything
  (`test_no_node_leaves_while_none_that_stays_could_check_the_versions`).
- **Not taken:** every node hashing all of its disk before the change. A dead node's retirement would wait for that, with rounds slowed meanwhile.
- **Test.** `test_a_node_with_the_last_sound_copy_of_an_older_version_is_read_before_it_goes`, in `tests/storage/test_membership.py`.
- **Cost.** `retire` and `replace` return only after the nodes together have read the whole history once. A run that is cut short begins that again.

**Since.** `test_no_node_leaves_while_none_that_stays_could_check_the_versions` went in `a8e277d1`.

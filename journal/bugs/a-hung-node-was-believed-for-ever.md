# A hung node was believed for ever

- **Found by** a model testing the storage nodes.
- **How it showed.** In four ways, each with one disk frozen. `start_without_silent_s` did not pass over the node. Four sound nodes of five waited for it even after `declare-lost`.
  A hung newcomer kept a restarted node out of a ledger that had a majority. And `nodes replace` for it never ended.
- **Cause.** Its HTTP threads go on answering, with what was last true: "running", "starting" or serving. So it held a place in the majority, others gave way to it, and it was to leave last.
- **Fix.** Its answer says that it hangs once a trial write is 20 s overdue, and the start-up rule and `nodes replace` then take it for silent. The time runs from when the write was due, so a loop that is stuck counts too.
  The rule itself is unchanged: its model already has a member that is frozen and silent. `status` names `declare-lost` for this wait.
- **Not taken.** Withdrawing only its report. Other nodes would take it to run no member, and so to be no candidate, which is unsafe from five nodes up.
- **Later.** `nodes add` [could still wait for it](no-node-joined-beside-a-frozen-or-hung-one.md).
- **Test.** `test_a_node_whose_disk_hangs_is_waited_for_like_a_dead_one`, in `tests/storage/test_sound_majority.py`.
- **Cost.** None.

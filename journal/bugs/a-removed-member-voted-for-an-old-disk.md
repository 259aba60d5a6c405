# A removed member could vote for an old disk

- **Found by** the model of changing members, once [it could freeze a node and declare it lost](../restart-in-place.md). It has not been shown on real nodes.
- **How it showed.** C gives up its vote and its log, to join anew. On the operator's word it then starts empty under its old identity, beside a member that has yet to apply the removal. A disk from before the removal is put back and starts, and C elects it.
- **Cause.** By the best log C has no vote, so the rule gave it no place, and started one log too many.
- **Fix.** Before a log starts by the second way, members are stopped if one runs empty that the rule does not count. It already did that for a learner that may have a vote.
- **Test.** `test_a_change_of_members_breaks_weaker_rules[a removed member may run on]` and the test of a restart in place, in `tests/storage/test_model.py`.
- **Cost.** One more restart of the members in that case.

# A silent node cost a relayed write one hop more

**Found by** a model running the last check of 0.7.0 on new seeds.

**How it showed.** Under seed 70001, a version's write beside a silent node took 1.9 simulated seconds. The test allows 1.8, which is six times a sound node's write.

**Cause.** A write waits five times a sound node's time for a straggler. With relayed versions, that wait began only when the straggler had a node to copy from. If the slowest sound node was drawn to go first, that was a sixth such time later.

**Fix.** The wait for a source counts as one of the five, at most.

**Test.** `test_any_one_sound_disk_has_all_of_a_version_once_it_is_written` is unchanged, and fails without the fix under `LAYERFOLD_SEED=70001`. `test_a_silent_node_holds_a_relayed_version_no_longer_whichever_node_goes_first` tries every order.

**Cost.** A node that copies is passed over at four times a sound node's time, where it was five. It then fetches the file afterwards.

**Beside it.** On 8 of 24 other seeds, 27 silent nodes of 55 held a version for 16 s, where the test allows 10. Silent nodes held every source, and the wait before adding more doubled without limit. It now doubles once, and none of those seeds fails. `test_many_silent_nodes_that_all_come_first_cost_less_than_their_timeouts` has the worst order.

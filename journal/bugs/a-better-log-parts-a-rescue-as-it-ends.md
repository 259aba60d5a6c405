# A better log that returned as a rescue ended parted the nodes

**Found by.** A model running the whole suite under load.

**How it showed.** `test_a_second_rescue_is_joined_though_a_member_of_the_first_has_come_back` failed once, with all three nodes saying that a rescue had parted their ledgers. Twelve more runs did not show it.

**Cause.** The node with the better log asked both rescuers to stop, so that the rescue would begin anew. One ended the rescue before it stopped, and the other did not. A log that is still in a rescue counted for no history, so neither had a majority. A power cut at that moment left the same disks.

**Fix.** The rescuers all stop or all serve.

- Under one lock, a node ends its rescue only if nobody has asked it to stop, and takes a new life. A request names a life, so one that is on its way is void.
- A rescuer that is asked first asks the others, and then looks at them again. If one has ended the rescue, it goes on too. If none has, none can.
- A power cut can still come between them. So once one node has served a history, the logs of its fellows count for it. The better log is then kept as lost, and `declare-lost` finishes the rescue.

A second look at the request just before serving would have left two gaps: the request that has yet to arrive, and the fellow that has already stopped.

**Test.** In `tests/storage/test_rescuing.py`: `test_rescuers_that_are_asked_to_stop_at_the_last_moment_all_stop_or_all_serve`, which holds both nodes at that step, and `test_a_better_log_joins_a_rescue_that_only_one_node_served_before_the_power_went`.

**Cost.** A rescuer makes two surveys before it stops, of up to 2 s each beside a silent node. No message has changed.

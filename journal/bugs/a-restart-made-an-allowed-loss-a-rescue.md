# A restart beside a silent host turned an allowed loss into a rescue

- **Found by** a model reading the start-up rule, and then shown on five real nodes, with the learner's promotion held back.
- **How it showed.** A sound node restarted while another host was silent, and so joined anew as a learner. Before it had its vote, the power failed and two other disks were lost. After `declare-lost` the ledger
  was marked as rescued, which drops the open round with its receipts, though it lacked nothing.
- **Cause.** `may_go_back` saw two logs of five. But the learner had passed the barrier, so every write was on three of the other four.
- **Fix.** A learner is left out of the size as well as of the logs.
- **The rest of the fix.** That left two gaps. Two logs of four voters are no quorum, so the start waited for `declare-lost`. And for about a second, between giving up its folder and getting a new log, the node looked empty, and a rescue followed as before.
  It now notes that it is a learner before it gives up its folder, and reports that even with no log. If the other empty nodes are then a minority, one of them votes with no command.
- **Not taken.** Keeping the identity of a disk that looks sound: [the model](../start-up-rule.md) breaks that, since no disk shows that it is old. Letting any minority of empty nodes take a place, with no learner about: the model found a counter-example at once.
- **Test.** `test_two_disks_lost_while_a_third_node_joins_anew_lose_no_round`, in `tests/storage/test_sound_nodes.py`.
- **Cost.** That empty member replays the old lists of members, as it did after `declare-lost`. A disk put back from a copy of the very seconds in which it was a learner is taken for one that lost nothing.

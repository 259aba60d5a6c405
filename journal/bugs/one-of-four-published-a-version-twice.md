# One of four published a version twice

Found by a model that read [the rule's argument](../one-of-four.md) as a sceptic, and then showed it on real nodes. No release had it.

**What happened.** D of four is emptied, and joins again by a removal, as a learner, and by a promotion. A's disk is copied while etcd's voters are A, B and C, and C is cut off. Version 2 is published.
A's copy is put back, and the rule lets it start beside B and D. If A then reaches only C, the two are a majority of the three that both remember. `latest` went from 2 to 1, a receipt was lost, and another version 2 was published.

**The cause.** The rule checked that its two witnesses count four voters, and never that the starting node does. It took an unchanged list of nodes to mean unchanged members.
The model check passed 1.3 million states, because it has no change of members in a cluster of four.

**The fix.** The rule is gone. A check of the node's own voters would stop this run, but two neighbouring cases were found by argument within minutes, and the rule only saved an operator's command.
The lesson is that a new way in needs the model to cover every guard that it rests on.

**Cost.** It was not recorded.

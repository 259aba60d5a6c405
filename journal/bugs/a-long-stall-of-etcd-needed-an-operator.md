# A long stall of etcd beside a dead node needed an operator

**Found by.** A model testing [the restart of a frozen etcd](a-frozen-etcd-kept-its-place.md) before its release, on real processes.

**How it showed.** C was dead. A's etcd stalled for 115 s, and so did each that took its place. Afterwards A and B waited for C without end. 0.7.0 went on by itself.

**Cause.** A restarted its etcd in place after 30 s. The new one did not join within a minute, so A stopped it as it would any such member, and [the start-up rule](../start-up-rule.md) applied. So did it at once for a frozen member that could not restart in place, as without Linux's `/proc`.

**Fix.** While the others have no majority, a member that was restarted in place is left to join for as long as it takes. A frozen one that cannot restart in place is left too. No start skips the rule that did not before.

**Not done.** Restarting in place again and again. The proof is how far etcd has written its log, and an etcd that stalls while it starts may still be reading it. For the same reason, a second new authority that comes before the member has served again still takes the start-up rule.

**Test.** `tests/starts/test_histories.py`: `long_stall_of_etcd_beside_a_dead_node` and `stall_of_an_etcd_that_cannot_restart_in_place`. The first passed without the fix until its freeze waited for etcd's ports to open.

**Cost.** Beside a dead node, a second etcd that freezes for good stays until an operator ends it, as the first did in 0.7.0.

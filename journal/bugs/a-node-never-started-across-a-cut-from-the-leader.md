# A node never got ready across a cut link to etcd's leader

**Found by.** A model testing the storage nodes of 0.7.0, on real processes.

**How it showed.** C started while all packets between it and the leader were dropped. It said "catching up with the ledger" for as long as the cut lasted.

**Cause.** There were two. An etcd that has had no leader since it started holds every call, so C's question whether it had a leader timed out, and C never asked another node to take the lead. And that node would have refused, since it counted only nodes that serve, which C did not.

**Fix.** C asks the others who leads, and asks them to take the lead if it cannot connect to that member. They count every member that runs, and do not credit the leader with a starting one that has no leader. So a cut of the peer port alone counts too.

**Not chosen.** Asking whenever C's own etcd is silent would also move the lead while C is being sent a large database, which would begin that again for ever.

**Test.** `tests/starts/test_histories.py`: `start_across_a_cut_link_from_the_leader` and `return_across_a_cut_link_from_the_leader`, in [the simulation](../simulating-starts.md).

**Cost.** A member that is catching up makes a few more calls every 5 s.

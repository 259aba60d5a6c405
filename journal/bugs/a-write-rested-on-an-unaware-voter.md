# A write rested on a member that had yet to hear that it votes

- **Found by** a model reading the start-up rule, and then shown on five real nodes, one of which was kept from hearing.
- **How it showed.** etcd had promoted a learner, and its node stopped before it had noted that. A write had been acknowledged on that member and two others. Those two came back with old disks,
  which is an allowed loss. The nodes started with no command, and the write was gone.
- **Cause.** The rule leaves a learner's log out, since a learner has no vote. etcd had counted it. The client asked for one more member than the first, which of five is still a minority.
- **Fix.** An answer counts only once more than a minority of the listed members *serve* and show it. A node serves only after it has noted its vote. This also covers two members of five
  that miss the same write, and an old host that goes on acknowledging entries for some seconds after its address has moved to a new one, since nobody can ask it to confirm.
- **The first fix had a hole,** which its own test showed on a faster machine. A client believed for 2 s that a node still served, and the node had restarted within those. Every new connection already asked the node who it is,
  so that answer now counts too. The test makes the client's belief last, and fails every time without this.
- **Not taken.** Noting the vote before asking for it, or counting a learner whose log is the best. In both, a member that turns out to have no vote holds a place in the bare majority, and sound nodes wait for ever.
- **Test.** `test_nothing_rests_on_a_member_that_has_yet_to_hear_that_it_votes`, in `tests/storage/test_sound_nodes.py`.
- **Cost.** None below five members. With five, a write is three calls and a read three to five, in at most three steps, and a client must reach three members. Across three sites one of those is far.

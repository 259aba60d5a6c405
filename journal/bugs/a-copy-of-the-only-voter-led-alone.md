# A copy of the only voter led alone

- **Found by** [the model of changing members](../who-has-a-vote.md), and then shown on two real nodes.
- **How it showed.** The first node's disk was copied once a second was listed, and before that had its vote. It was put back after a full stop. In three runs of four, the second node was not ready after 30 s.
  In the model a committed entry is lost. That was not seen on real nodes.
- **Cause.** The rule starts a bare majority, so that an election needs the best log. But by its old log this member was the only voter, and needed nobody. Its list of nodes was up to date, so it was not taken for outgrown.
- **Fix.** A log in which its node votes alone counts as empty, beside a second voter's that has gone further. No sound disk is like that, since an only voter leads. With two nodes the start then waits for `declare-lost`, as for any empty disk, and loses nothing.
- **Test.** `test_a_copy_from_when_a_node_voted_alone_does_not_start_beside_the_second`, in `tests/storage/test_votes.py`.
- **Cost.** None.
- **That fix fell short,** and the model still failed for one node that grows to three. It asked that the second node had noted its vote, and judged the first by the end of its log, though etcd counts by what it knows to be committed.
  Now any further log with a second voter will do. [More lay behind that](../who-has-a-vote.md#two-changes-in-a-row). `test_no_old_disk_loses_a_write_while_one_node_grows_to_three` is in `tests/storage/test_model.py`.

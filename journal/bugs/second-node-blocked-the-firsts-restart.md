# A second node that had never joined blocked the first's restart

- **Found by** a model testing disk faults, 2 times of 2.
- **How it showed.** The power was cut just after `nodes add` had listed a second node. Both then said `too few nodes have a ledger`.
- **Cause.** The rule wanted logs on a majority of the list, and etcd still had one member.
- **Fix.** If the list is even, some node is empty, and the logs are one short, those logs start. If etcd has the whole list they elect nobody, and the
  last place stays free for the best log that comes back.
- **Test.** `test_a_first_node_does_not_wait_for_the_log_of_a_second_that_never_joined`, in `tests/storage/test_sound_nodes.py`.
- **Cost.** With half of the disks gone, only the empty nodes say `too few nodes have a ledger`. The others say `no ledger majority`.

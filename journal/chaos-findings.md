# What chaos found

No run has shown a wrong answer: no update lost or counted twice, and no version changed or gone back. Every bug cost
availability, and every one was in how a storage node starts its etcd member. The tests named are in `tests/storage/`.

| Fault | What happened | Cause | Fix | Test |
|---|---|---|---|---|
| `full_volume` | The node exited. It had already set its ledger aside. | etcd died of the full disk, which was taken for a damaged ledger. Saving the node's own state then raised an error that nothing caught. | It keeps its ledger and waits for room. | `test_a_full_disk_delays_a_start_and_costs_no_ledger` |
| `destroy_two_minorities`, 7 nodes | Three emptied nodes were not ready after 45 s. | An empty etcd asks every peer for its version, and answers none until it is done. We first blamed time-outs in series. That call has none, so it was a deadlock. | Empty members take turns. | `test_five_nodes_restart_together_with_one_old_and_one_empty_disk` |
| `replace_dead_storage`, then an old disk twice | etcd restarted for ever. | The first old disk made the node rejoin with a new member id. The second brought back the removed id. etcd then exits with status 0, which did not count as a failure. | The node notices, and joins anew. | `test_every_original_node_can_leave_and_nothing_is_lost` |
| A total outage, 5 and 7 nodes | Runs passed, with 31, 32 and 40 s between receipts. | A starting node told a running member to restart. That one then told the next, round and round, until timing broke the ring. | A member that was stopped on request no longer starts a ring. The first cure was unsafe, which the start-up model showed and no run did. | `test_beside_a_silent_member_an_emptied_node_catches_up_before_it_votes` bounds the restarts. It was not shown to fail on the old code. |

Each failing seed then passed with the same options. Seed 25's gap went from 40 s to 7 s.

The third needs three faults in order on one node. Nobody would have written that test. It came from keeping half of the
old copies, so that one can come back a second time, much later.

## The soak

Over 1,000 rounds a storage node's memory rose a steady 9 KB a round, because it held the name of every kept file. With
that index in a scratch file the slope over rounds 500 to 1,000 is 4.8 KB. The aggregator's is 3.3 KB. Each process
keeps an entry for each kept version, which explains under 1 KB. We have not shown whether the rest is caches that are
still filling.

## Mistakes in the tool

- `corrupt_blobs` demanded repair within 45 s while the scrub ran every 6 hours. Runs now set it to 15 s.
- The first soak reported one lost receipt. A random reader had been given it in the last, open round, and the final
  audit asked again only for receipts that phones had seen. The audit now asks for every receipt that anyone saw. The
  checker's rule did not change.
- SIGTERM to everything at once left 30 s without a receipt: aggregators drained for as long as they may, against
  storage that the tool would not restart until they had exited. Each node now restarts as it exits, as under systemd.
- The first campaign was meant to run from a copy of one commit and ran from a tree that was being edited. Sixteen
  seeds passed, and four failed when nodes restarted into changed code. It was thrown away.

# A closed peer port made a node discard its sound ledger

- **Found by** a model testing disk faults, 3 times of 3.
- **How it showed.** A node restarted behind a firewall that closed etcd's peer port for 100 s. Then one other node lost its disk, and only `declare-lost` was left.
- **Cause.** A member that had not joined in 60 s was taken for damaged, and its folder was set aside. The empty successor failed too, and took the first
  one's place in `etcd.old`.
- **Fix.** The 60 s run only while the node can call the others' peer ports and its database is not changing, so a long catch-up is safe too. A folder
  that was set aside is never replaced by one without a log, and comes back if its successor got none. One that cannot be deleted is renamed.
- **Tests.** `test_a_member_that_cannot_call_the_others_keeps_its_folder` and
  `test_a_folder_that_was_set_aside_outlasts_successors_without_a_log_and_comes_back`, in `tests/storage/test_sound_nodes.py`.
- **Cost.** None.

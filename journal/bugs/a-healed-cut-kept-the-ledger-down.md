# A healed cut kept the ledger down

- **Found by** a model testing rounds under faults.
- **How it showed.** After all packets between three nodes had been dropped for 110 s, the first receipt came 106 s after the network had healed.
- **Cause.** etcd's streams stayed open, and waited for TCP's next retransmission. Why their readers did not time out was not traced.
- **Fix.** A member restarts once it has had no leader for 10 s while it reaches every other, or a majority that has a leader. Only then is it sure not to wait for a node. In one run, the first receipt came after 15 s.
- **What remains.** With no leader anywhere and one node dead, the others still wait for TCP.
- **Test.** `test_a_member_with_no_leader_restarts_only_if_it_need_wait_for_nobody`, in `tests/storage/test_sound_majority.py`.
- **Cost.** If a node dies in the seconds of that restart, the others wait for it.

# A second host with a node's settings voted for that node

- **Found by** a rehearsal on separate machines, as harm to one member. A model testing the known bugs showed that it loses data, 7 times of 7.
- **How it showed.** The second host started while the real ledger node was down. Another node stopped, and a version was still published. After the third
  lost its disk, `latest` went back and version 2 was published twice.
- **Cause.** A node called its own URL before each start, and took silence for consent, because of NAT. But Raft's streams are opened by their receiver, so
  a host that nobody can call still votes.
- **Fix.** Before each start, a node has another node call its URL, and starts only if its own `life` answers there. That works behind NAT too. It asks
  again every 10 s, and stops its member if another process answers. A peer of an older release cannot be asked, and consents.
- **Test.** `test_a_second_host_starts_no_member_while_the_first_is_down`, in `tests/storage/test_sound_nodes.py`.
- **Cost.** A node whose own port no other node can reach starts no member, even if etcd's ports are open.

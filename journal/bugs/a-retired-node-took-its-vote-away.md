# A retired node took its vote away, and the ledger stopped for good

- **Found by** a model testing the storage nodes under load, once, in a retire from two voters to one.
- **How it showed.** The node that left said "this node was retired", and the other "no majority" from then on: etcd still had two voters.
- **Cause.** The command removes a member from etcd, and then writes the list. The removal cost an election, and in those 2.5 s the node, still listed, joined anew and promoted itself.
  The list was written all the same. The node heard of it before it served, and only a retired member that served ran on until etcd dropped it.
- **First idea.** Let such a member run on. That mends the case that was seen, but a crash in the same moment still stops the ledger, since a node that is not listed never starts its member.
  The start-up rule needs every voter of etcd to be listed, at every moment.
- **First fix.** Before a learner asks for its vote, it writes the list back unchanged, if it is in it (`claim_place`). The command's write is guarded by that record's revision.
  So either the learner finds itself retired and gets no vote, or the command begins again and removes it. It claims only once etcd shows its name, because the command overlooks a member without one.
  Besides, a retired member that does not serve has etcd drop it before it stops. That was meant to cover a full ledger, which refuses the claim.
- **What a second reader found.** A refused claim was let pass, since "a full ledger refuses that change too". But nodes make room by themselves, so the ledger can refuse the claim and take the command's
  write a moment later. The node then had a vote and no place, and only the first idea stood between a crash and a ledger that never starts.
- **Fix.** The command's first write puts the key `storage/changing`, and its second is guarded by that too. The claim deletes the key, which a full ledger allows, and then reads the list.
  A deletion before the first write leaves no trace, so the command now reads etcd's members after that write. Making the claim wait for room was the other way, but then no node could get back its vote while the ledger is full.
- **Tests.** `test_a_node_that_joins_again_while_it_is_retired_takes_no_vote_with_it` holds the command in the gap, and `test_a_retired_member_that_does_not_serve_gives_up_its_vote_before_it_stops` writes the list behind etcd's back.
  Both are in `tests/storage/test_sound_nodes.py`. The first also runs with etcd's space alarm raised for the length of the gap.
  The model of the start-up rule has no command that runs beside the nodes, so it could not find this. `tests/storage/model_retiring.py` runs the command and the claim in every order, and breaks a claim that needs room.
- **Cost.** None. The first fix cost an epoch for each join as a learner.

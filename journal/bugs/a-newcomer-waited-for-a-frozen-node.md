# A node that was added beside a frozen one stopped the rounds

- **Found by** a model testing the changes of nodes.
- **How it showed.** Rounds ran with one node of three frozen. After `nodes add` or `replace`, no write had a majority. If the frozen one was being replaced, running the command again never ended it.
- **Cause.** An empty etcd cannot start beside a frozen member, and its node takes no blobs until it has. So the newcomer only raised the size of a majority. The step that would retire the frozen node waited for the newcomer.
- **Fix.** No voter is listed or renamed while a member is frozen. A node whose etcd is frozen leaves first, like a dead one. If it froze later, its retirement does not wait for the newcomer.
- **As first landed,** the command called the peer ports itself, which the manual's firewall closes to it. A model testing the change found that. A node that stays now looks (`GET /v1/frozen`).
- **Test.** The last two of `tests/storage/test_membership.py`.
- **A freeze after that look** still made two of four, until the node was resumed, stopped or retired. A newcomer that finds a member frozen, or whose own etcd hangs in its start, is now a *guest*:
  it raises the epoch, refills and sweeps through the others' ledger, as a node without a member does, until its own serves. It is not ready meanwhile, and still names the frozen node.
  `test_writes_go_on_when_a_node_freezes_just_as_another_joins` in `tests/storage/test_joining.py` has both moments, and both failed without that.
- **Since then** [a node joins beside a frozen member](no-node-joined-beside-a-frozen-or-hung-one.md), and there are no guests.
- **Cost.** One call to each member's peer port before such a step. It takes time to tell a frozen member from a slow one: in two runs on busy cores, the next round closed 21 s and 22 s after the freeze.
- **Tries and wrong guesses.** All on paper. Having the command take the newcomer off the list again does nothing if the command was killed. Making every newcomer a guest would set its refill against its ledger's catching up.
  The first plan let a guest note the epoch on its disk as any node does, but the start-up rule reads that note as how far the node's own log has come.

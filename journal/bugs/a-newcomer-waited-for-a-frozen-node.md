# A node that was added beside a frozen one stopped the rounds

- **Found by** a model testing the changes of nodes.
- **How it showed.** Rounds ran with one node of three frozen. After `nodes add` or `replace`, no write had a majority. If the frozen one was being replaced, running the command again never ended it.
- **Cause.** An empty etcd cannot start beside a frozen member, and its node takes no blobs until it has. So the newcomer only raised the size of a majority. The step that would retire the frozen node waited for the newcomer.
- **Fix.** No voter is listed or renamed while a member is frozen. A node whose etcd is frozen leaves first, like a dead one. If it froze later, its retirement does not wait for the newcomer.
- **As first landed,** the command called the peer ports itself, which the manual's firewall closes to it. A model testing the change found that. A node that stays now looks (`GET /v1/frozen`).
- **Test.** The last two of `tests/storage/test_membership.py`.
- **What is left.** Another node that freezes in the seconds between the listing and the joining still makes two of four. `nodes list` then names it, with the remedy. `tests/known_issues/test_storage.py` shows it.
- **Cost.** One call to each member's peer port before such a step.

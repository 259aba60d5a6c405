# `nodes replace` waited for ever for a host that had been reinstalled

- **Found by** a model testing the changes of nodes against 0.3.0, which did it in under 10 s.
- **How it showed.** A new node with a new name ran at the old node's URL. `nodes replace OLD NEW URL`, which `nodes add` advises for that, gave up with "too few nodes are caught up".
- **Cause.** A change waits for each newcomer once it is listed, and knew newcomers by their URLs. That URL was listed from the start, under the old name, to which nothing would answer again.
- **Fix.** A newcomer is listed only when its name and its URL are.
- **Test.** `test_a_reinstalled_host_replaces_its_old_node_under_a_new_name`, in `tests/storage/test_membership.py`.
- **Cost.** None.

# One node could not grow to three

**Found by.** A model testing the storage nodes.

**How it showed.** Both new nodes listed all three. `nodes add` listed the first, which never joined, so no write had a majority and rounds stopped.

**Cause.** A new node believes no cluster that answers at one address beside another new node, since that may be a stranger. The command changed the list without asking whether the newcomer could join.

**Fix.** The command tells the newcomer the cluster's id, and changes the list only once the newcomer has read that list. It also refuses a URL that the node's own settings spell otherwise.

**Test.** In `tests/storage/test_membership.py`: `test_one_node_grows_to_three_that_all_list_each_other`.

**Cost.** None.

**Tries and wrong guesses.** Believing any cluster that lists the asker would not do: the newcomer must be checked before it is listed.

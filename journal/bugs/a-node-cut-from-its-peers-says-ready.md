# A storage node that could not call its peers said ready, and held up a replacement

- **Found by** a model testing five storage nodes with a ledger on machines of its own.
- **How it showed.** One node's calls to the other storage nodes were dropped. It kept only pieces of three new versions, and `status` called it ready. Replacing another, dead node gave up with "too few nodes are caught up (ready)". Nothing was lost.
- **Cause.** A node said `refilling` only until it had first caught up, and then retried a failed fetch without a word. A change of the nodes waits for every node that is ready.
- **Fix.** A node that has copied nothing of what it lacks for 5 s calls the others. If a majority are silent it is not ready, and names them. Any half of the nodes can give every blob, so with fewer silent the network is not the cause.
- **Not taken.** Going by failed fetches alone. Beside one dead node, a blob that is on no other fails in the same way, and no node would be ready.
- **Test.** `test_a_node_that_cannot_call_the_others_is_not_ready_and_holds_up_no_change`, in `tests/storage/test_sound_majority.py`. The finder's case, with dropped packets, now passes too.
- **Cost.** One call to each node every 5 s, while a node is stuck.

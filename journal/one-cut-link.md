# Starting the ledger across one cut link

## The problem

After a full stop, [a node waits to hear from every other](start-up-rule.md), and the best logs make a bare majority. With the link between two of three nodes cut, only the third could hear everyone, and one node is no majority. [A storm found it](bugs/a-full-stop-across-a-cut-link-waits.md). Nothing was lost, but no phone had a receipt until the link was mended, though two nodes could have served.

We took this for one problem, and it was three.

| Step | What stood in the way | What it gains by itself |
|---|---|---|
| Hear the missing node through a third | Nothing made that call. | The nodes decide. They can still choose two logs that cannot reach each other. |
| Choose logs that can reach the best one | The rule took the best majority. | A majority serves. The last node stays out. |
| Let the last node in | It tried the barrier only if it heard a majority run by itself. It also never asked a nearer member to take the lead, which only members that served did. | Every node is ready. |

The third step showed only on real nodes: two were ready, and the third said "waiting for s0, s2" for ever.

## Hearing through a third

| Option | Verdict |
|---|---|
| Each node includes what it last heard of the others | Dropped on paper. Two nodes that race for the last place are kept apart only because each looks again after it has said "starting". A remembered answer may be from before that. |
| Pass over the unheard node | That is `start_without_silent_s`, and can lose a write. |
| **A third node makes the call when asked** | Chosen. It passes on three calls, only to voters in its own lists: a node's report, its roll, and the request to stop. |

A node asks only after its own call has failed and the barrier is out of reach. Beside a host that is dead and drops packets, each look then takes about 2 s longer, by the time limits. The node is waiting for that host anyway.

## Which logs start

The bare majority is safe because no election can do without the best log. Which other logs fill it does not matter, so a node that cannot call the best log's node leaves its place to one that can. Nodes may disagree on which link is cut. That is harmless: whoever takes the last place sees the others take theirs, and the best log is first in every node's order.

**Our first guess was that any log may stand in. It may not.** Four nodes have just promoted D. A write is on A, B and D, and A's disk is put back from before the promotion. C never heard of it. If C stands in for D, then A and C count three voters, and elect one of themselves without the best log. The best three would have included only one of those two. So a log stands in only while all logs count the same voters. A stop in the middle of a change of members, beside a cut link, still waits for the link.

A member that has run on may hold a place though it cannot reach the best log's node. It is asked to stop, which is always safe.

## Evidence

`tests/storage/model_suspending.py` lets any two nodes hear each other only through a third, and lets that pair differ at each look. [Its rows](suspended-votes.md#what-the-model-checked) with cut links are safe. The model assumes that Raft can elect among the nodes that start, so that they really do is shown only on real nodes:

- `tests/storage/test_cut_links.py` cuts the nodes' own calls on each of three links, with the last write on one disk. etcd's links stay whole there.
- Four nodes ran with TLS, each in its own network namespace, with every packet between two of them dropped. A phone had its receipt, and all nodes were ready once the link was mended, in 6 of 6 full stops and in 6 of 6 double changes of the certificate authority. Each took 11 to 18 s from one cut to the next, on three crowded cores. The script was `tests/known_issues/scripts/stalls/four_nodes_wait_across_a_cut_link.py`, which the commit of the fix deletes.

Two cut links at once were not tried.

# One site could hold half of the nodes

**Found by.** A model reading other projects' reports about even numbers of etcd members.

**How it showed.** The chart took six storage nodes placed as three, two and one. On real servers, no round closed in 40 s without the first three.

**Cause.** The chart and the manual asked whether a site holds a majority. What matters is whether the *rest* are one, and with an even number of nodes half is already too many.
Reading every check for that question found five more ways in:

| Way in | Result |
|---|---|
| Four nodes, spread on three zones | One zone must get two. |
| One or two nodes | No placement helps, and the chart said nothing. |
| The heir of one of six nodes | It was barred only from sites that had three. |
| Two new nodes given to a site that had a spread one | Only the given sites were counted, so a site got three of five. |
| Some sites given, and the rest spread | The scheduler may place the spread nodes first, in the same site. |

**Fix.** `_sites.tpl` works out once how many nodes a site may hold, and every check uses that figure. `certs` knows no sites, so it remarks on a number of nodes that three sites cannot hold. Its rule is in `storage/sites.py`.

**Test.** `tests/deploy/test_sites.py` holds both against the rule written out a third time. Two tests in `test_chart.py` change the nodes before a real scheduler.

**Cost.** A release with four nodes on three zones, or with one or two, is refused until it has another number or sets `sites.least`. A cluster on Kubernetes grows from three nodes to five in one upgrade.

**Not chosen.** Where only some sites are given, we could bar the other nodes from those sites, and refuse less. But under `helm template` the chart cannot see which nodes exist, so it would bar a node from the zone of its own disk.
A fourth pod that stays Pending would also keep the rule, but would not say why.

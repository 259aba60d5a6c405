# A replaced node gave one site the majority

**Found by.** A model testing the chart and the alerts against real Kubernetes controllers and Prometheus.

**How it showed.** After `certs --storage storage-4 --forget OLD` and `helm upgrade`, the zones had 2, 1 and 0 nodes: 3 times of 3 where the old node's zone had smaller machines.

**Cause.** A spread constraint is judged only as a pod is placed. Helm makes the new pod before it deletes the old, and at 1-1-1 any zone will do. Adding a node and then retiring another ends the same way.

**Fix.** An upgrade that removes a node looks up the sites of those that stay. It refuses if one has a majority, and bars the new node from each site where it would make one. It refuses to add two nodes while removing one, since both could choose the same site. `sites.of` names a server's site, which an operator needs in order to mend a bad spread. Telling operators to delete the old pod first would have left adding and retiring unsafe.

**Test.** `test_no_change_of_nodes_gives_a_site_the_majority` in `tests/deploy/test_chart.py`.

**Cost.** Such an upgrade must be allowed to read Nodes, unless `sites.of` has every site. Tools that only run `helm template` look nothing up, and need `sites.of`. `nodes retire` itself knows no sites, so the chart objects only at the upgrade that follows it.

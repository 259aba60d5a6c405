# A drain took a second storage node of three

**Found by.** A model testing the chart and the alerts against real Kubernetes controllers and Prometheus.

**How it showed.** With storage-1 scaled to 0, the disruption budget expected two pods, found two, and let `kubectl drain` evict storage-2.

**Cause.** The budget said `maxUnavailable: 1`. Kubernetes finds the total through the pods that exist, so a StatefulSet without one left the count. Our test had only evicted, which leaves the pod there.

**Fix.** `minAvailable`, as the number of hosts less one, for all three roles.

**Test.** `test_a_stopped_node_counts_against_a_drain` in `tests/deploy/test_chart.py`.

**Cost.** None.

# A sound cluster silenced a dead one's alerts

**Found by.** A model testing the chart and the alerts against real Kubernetes controllers and Prometheus.

**How it showed.** 110 s after every server in one namespace was killed, nothing paged, because a second namespace had a live cluster.

**Cause.** A PrometheusRule sees all of its Prometheus's series, and the rules take the best of what aggregators say.

**Fix.** The chart puts its namespace into every selector, and on every alert. `deploy/alerts.yml` stays the one source. A holder's release, which ignored `prometheus.enabled`, now gets a monitor and the holder's rules.

**Test.** `test_each_release_gets_the_projects_rules_for_its_own_namespace` in `tests/deploy/test_chart.py`.

**Cost.** None.

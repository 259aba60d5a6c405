# Prometheus could not resolve the aggregators

**Found by.** A model testing the chart and the alerts against real Kubernetes controllers and Prometheus.

**How it showed.** From another namespace, no scrape of `aggregator-1:8443` worked in 45 s.

**Cause.** The monitor used the host's name as the address, to match the certificate.

**Fix.** It scrapes the pod's address, and checks the name `localhost`, which every certificate of ours has. `prometheus.serverName` is for a public certificate.

**Test.** `test_prometheus_needs_no_name_resolved_and_aws_gets_no_affinity` in `tests/deploy/test_chart.py`.

**Cost.** A scrape proves that the server is one of the cluster's, and no longer which one.

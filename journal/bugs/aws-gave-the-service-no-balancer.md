# AWS would give the Service no load balancer

**Found by.** A model reading the source of AWS's controller. It was not run.

**How it showed.** That controller refuses a Service with `sessionAffinity: ClientIP`.

**Cause.** The chart always set it.

**Fix.** It is `None` where the API server's version says EKS, and for a holder, which is one pod. `service.sessionAffinity` is for other clusters on AWS.

**Test.** `test_prometheus_needs_no_name_resolved_and_aws_gets_no_affinity` in `tests/deploy/test_chart.py`. Nothing has run on AWS.

**Cost.** There, a cut upload may reach another aggregator and start again.

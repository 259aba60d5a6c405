# The chart's job left a pool on the old image, and distrusted some clusters

- **Found by** a model testing the chart against a real API server.
- **How it showed.** With every machine full, the job said that every server had the new values while a pool kept the old image. On Python 3.13 and later, it also refused the authority of some Kubernetes clusters, and replaced nothing.
- **Causes.** The pool had to start a pod before it ended one, and no two aggregators may share a machine. The job listed only StatefulSets. Python's default context began to verify strictly.
- **Fix.** A pool ends a pod first, unless that may be the cluster's only aggregator. The job waits until no pool has an old pod, and for up to two minutes until the pods that it ended are gone. At first it did not, and reported success while pods that had never started were still ending. It still verifies the API server against the account's authority, without the strict flag.
- **Tests.** `tests/deploy/test_rolling_pods.py`.
- **Cost.** A pool has one aggregator fewer while it rolls.
- **Left.** A pool's pod that already waits for a machine can take that of a named aggregator which the job evicts. The job then fails, and says which. A priority class would prevent it, but that is a cluster-wide object, which the chart's installer may have no right to make.

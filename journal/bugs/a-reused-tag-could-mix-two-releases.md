# A reused tag or `helm template` could mix two releases

**Found by.** A model reading the chart.

**How it showed.** Applying the output of `helm template` put a new image in every StatefulSet while servers ran, and a pod's command then started with it. So did one whose tag had come to hold another release.

**Cause.** The guard ran only in Helm, and compared only the image's name.

**Fix.** Each server's pod checks before it starts. The immutable ConfigMap that [guards rollbacks](helm-rollback-could-mix-two-releases.md) holds the chart's release and the image. The pod compares that with its own `layerfold --version` and image, and exits with both if they differ. Only `stop=all` removes the ConfigMap. Helm's guard compares the release too.

The chart of 0.5.0 has no such check. But 0.6.0 raises the formats of the ledger and of the nodes' and holders' disks, so servers that are rolled back refuse them.

Only `helm upgrade` can see pods that still drain after `stop=all`. With any other tool the operator waits for them, as on plain hosts, and `values.yaml` says so.

**Test.** `test_no_server_starts_beside_another_release_however_its_pod_was_made` in `tests/deploy/test_chart.py`. It runs the pod's command against a real API server's objects. No kubelet has run it.

**Cost.** One more start of Python for each pod. The image must be of the chart's release.

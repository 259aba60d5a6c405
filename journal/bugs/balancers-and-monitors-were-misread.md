# Balancers, monitors and a disk without inodes were misread

**Found by.** A model comparing the servers with what outside software sends. It saw no harm to a round from any of these.

| How it showed | Fix | Test |
|---|---|---|
| `X-Forwarded-For` was ignored when it had a port, so every phone counted as the balancer. | The port and any square brackets are taken off. | `tests/aggregator/test_callers.py` |
| It was also ignored from 100.64.0.0/10, where clouds put pods and balancers. Python does not call that range private. | The range is believed like a private one. A test had pinned the old answer. | The same |
| A storage node answered `HEAD /readyz` with 400, or with 403 under TLS, while an aggregator gave 200. | Both probes take `HEAD`, and no answer to `HEAD` has a body. | `tests/storage/test_probes.py`, `tests/trust/test_tls.py` |
| A disk with no inodes left showed `No space left on device` beside "1.8 GB free". The forecast went by bytes alone, and blobs could take the last inodes from etcd. | A node keeps 256 inodes in reserve, as it keeps bytes. Below that it is full, says why, and reports no room. The forecast counts the files that a round adds. | `tests/storage/test_probes.py`, `test_the_forecast_counts_inodes` |

We also filled a real tmpfs of 400 inodes under a node with etcd. The node named the cause, and was ready again once the files were removed.

**Cost.** A host in 100.64.0.0/10 that reaches an aggregator directly can now pose as many callers, as one in 10.0.0.0/8 always could. That affects only how downloads are shared.
A node makes one more `statvfs` call for each write.

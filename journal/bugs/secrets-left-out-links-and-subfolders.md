# `secrets.sh` left out links and subfolders

**Found by.** A model testing the chart and the alerts against real Kubernetes controllers and Prometheus.

**How it showed.** It exited with 0, and aggregators whose certificate was a link, or in a subfolder, could not start.

**Cause.** `kubectl create secret --from-file FOLDER` takes only regular files.

**Fix.** The script names each file, which follows links, and refuses anything else.

**Test.** `test_each_pod_has_only_its_own_keys` in `tests/deploy/test_chart.py`.

**Cost.** None.

# The chart's advice on Helm and on disks failed

**Found by.** A model testing the chart and the alerts against real Kubernetes controllers and Prometheus.

**How it showed.** Helm 3.15 could not parse the chart. Growing the backups' claim by hand, as `values.yaml` advised, made every later upgrade fail with a conflict.

**Cause.** The chart uses `fromToml`, and the manual named no release of Helm. The backups' claim is Helm's own object, unlike the servers'.

**Fix.** The manual asks for Helm 4, which the tests use. `values.yaml` says to grow that disk by `backup.disk.size`.

**Test.** Only words changed. The finder's script grew the disk that way, and all three steps of an upgrade passed.

**Cost.** None.

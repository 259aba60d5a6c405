# `helm rollback` could mix two releases

**Found by.** A model reading the chart.

**How it showed.** A rollback put the old image into every StatefulSet while new pods ran, so the next eviction would have mixed them.

**Cause.** The guard is a template, and a rollback renders none.

**Fix.** While servers run, an immutable ConfigMap holds their image. Each revision has a hook that writes its own image there before a rollback to it, and the API server refuses that if they differ. A job as the hook would have needed `kubectl` and rights. Putting the image in the StatefulSets' selectors was dropped on paper, since no running cluster could have taken that chart.

These still passed, and have [their own entry](a-reused-tag-could-mix-two-releases.md): a reused tag, a tool that only runs `helm template` (it gets the ConfigMap's error, but may apply the rest), a rollback to a revision of the 0.5.0 chart, which has no hook, and one after `stop=all` while pods still drain.

**Test.** `test_the_image_changes_only_once_every_server_has_gone` in `tests/deploy/test_chart.py`.

**Cost.** None.

# One run of the tests left 18 GB behind

**Found by** a model running the suite.

**How it showed.** A small disk filled after a few runs, and tests then failed.

**Cause.** pytest keeps every test's folder for three runs, and each etcd member sets aside 128 MB for its log.

**Fix.** A test's folder is deleted when it passes, and only the last run's failures are kept.

**Test.** None: it is two settings of the test runner.

**Cost.** None.

# A restore that was cut short let another backup, or `init`, finish it

**Found by** a model testing backup, restore and rescue.

**How it showed.** After a killed restore, one of another backup succeeded, and left a model with a revoked key or the wrong weights. `init` made a new cluster round the old one's models. A key that was added before a restore worked in the first model only.

**Cause.** Each model had its own mark and its own early makers, and the first model's mark was written last. A model passed for restored if it had the backup's last manifest in its history.

**Fix.** The first write marks the cluster with the backup, the folder's newest backup and the operator's key. Anything else is refused until the same restore ends. The makers are worked out once, for all models.

**Test.** `test_a_restore_that_was_cut_short_lets_nothing_else_in` in `tests/operator/test_coming_back.py`.

**Cost.** To change to another backup of several models, the operator must empty the nodes.

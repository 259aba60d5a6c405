# A public cluster trained before anyone had chosen privacy

**Found by.** A model testing keys and privacy.

**How it showed.** An aggregator listened on every address, and the operator's settings named it by a loopback one. `init` opened round 1, and version 1 was trained with no budget. A useless budget was taken too.

**Cause.** `init` judged by the operator's addresses, and no aggregator checked that a choice had been made.

**Fix.** `init` records whether privacy was chosen. An aggregator that phones can reach judges that before it joins, pauses the cluster if there is no choice or a useless one, and marks the cluster as public, so that its loopback peers refuse useless budgets too (`privacy/choice.py`). That also covers a trial that is opened to phones later. `init` asks the aggregators' `/healthz` as well, to say so at once. A cluster that an earlier release began counts as having chosen: nothing records otherwise, and an upgrade must not stop it.

**What did not work.** Reusing the wait as it stood would have had two faults for a trial with an open round, both seen by reading: its updates would not have been listed as unprotected, and a private one's cost would have been replaced by the settlement's.

**Test.** `test_a_cluster_that_phones_can_reach_trains_only_after_a_choice` and `test_a_trial_that_is_opened_to_phones_waits_for_a_useful_choice` in `tests/operator/test_private.py`.

**Cost.** None.

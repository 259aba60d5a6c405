# Metrics missed a second model's warnings about masks

**Found by.** A model following the manual as a new operator.

**How it showed.** `status --name de` warned that a maker's phones sit out, and `layerfold_cluster_warnings` stayed 0.

**Cause.** To save asking the holders again, other models reused the first one's conclusions, and it had no masks.

**Fix.** They share the greetings, and each draws its own conclusions.

**Test.** `test_metrics_count_a_second_models_warnings_of_holders` in `tests/operator/test_watching.py`.

**Cost.** None.

# A model that was added during a drain made the server ready again

**Found by.** A model reviewing the aggregator, which then showed it on real servers.

**How it showed.** One slow upload held a drain. After `init --name de`, `/readyz` went from 503 to 200, and the server invited a phone.

**Cause.** The drain was noted only in the models that were there.

**Fix.** `Host` drains a model that it begins after the first has been drained.

**Test.** `test_a_model_that_is_added_during_a_drain_drains_too` in `tests/aggregator/test_several_models.py`.

**Cost.** Not measured.

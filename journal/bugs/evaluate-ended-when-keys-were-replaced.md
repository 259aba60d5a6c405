# `evaluate` ended when the keys were replaced

**Found by.** A model testing the clients.

**How it showed.** Started before `keys endorse`, it exited at the first version after `keys replace`.

**Cause.** It asked for the cluster's keys once.

**Fix.** After a failure it asks again, over the same trusted connection, and starts afresh if they have changed.

**Test.** `test_evaluate_goes_on_when_the_keys_that_it_first_saw_are_replaced`, in `tests/operator/test_evaluator_text.py`.

**Cost.** None.

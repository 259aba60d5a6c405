# An aggregator that was replaced under its name stayed down

**Found by.** A model making a first deployment.

**How it showed.** Start a second aggregator with the same settings and stop the first, as a surge update does. `status` listed the name as both live and gone, and the metric that pages stayed 0.

**Cause.** Two of one name had run side by side, so two were expected from then on.

**Fix.** One is missed beside its namesake only if it fell silent and no younger one has its name. The metric is 1 whenever one of that name is ready.

**Test.** `test_an_aggregator_that_is_replaced_under_its_name_is_up` in `tests/simulation/test_status.py`.

**Cost.** It was not recorded.

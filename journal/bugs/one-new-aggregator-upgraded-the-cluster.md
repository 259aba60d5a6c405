# One new aggregator upgraded the cluster for good

**Found by** a model trying the product as a new user would.

**How it showed.** An aggregator of the new release was started by hand beside a running cluster. It raised the ledger's format at once. The old aggregators exited and could not start again, and every storage node turned unready. There was no way back.

**Cause.** `install` and the chart check that every server has stopped, but the aggregator itself took any older format as an order to upgrade.

**Fix.** `aggregator/upgrading.py` first asks the nodes which format they read, and watches the members' beats for as long as one could be silent and alive. If a server of an earlier release is running, the new aggregator exits, names it, and changes nothing.

A model testing the first half of that fix found another way: the new release's `init`, run against the old cluster, wrote a model in the new format, and every old node turned unready. So `init`, `restore` and `nodes declare-lost` now refuse too.

**Test.** `tests/simulation/test_upgrading.py`, and `tests/test_upgrade.py` with the real releases 0.4.0 to 0.6.0.

**Cost.** If the old aggregators were killed and not stopped, the first new one waits 2.5 s more, or up to 32 s for a model that was dozing. An old aggregator that is frozen throughout is fenced, as before, and exits when it wakes.

# `keys adopt` of a new release stopped every aggregator of the old one

**Found by** a model testing the operator's tools.

**How it showed.** Halfway through an upgrade it exited with 0, and every request then failed until the servers were upgraded.

**Cause.** It wrote today's config into a ledger of format 4, whose aggregators refuse unknown settings.

**Fix.** `keys adopt`, `keys replace-all` and `kit` refuse a ledger of an earlier format.

**Test.** `tests/operator/test_earlier_ledger.py`.

**Cost.** None.

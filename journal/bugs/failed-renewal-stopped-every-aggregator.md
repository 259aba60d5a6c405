# After a failed renewal, a first masked round ended every aggregator

**Found by.** A model reviewing the aggregator, which then showed it on real servers.

**How it showed.** Both aggregators had a new key and the old certificate. Plain rounds went on. When a masked round opened, the leader exited, and then so did the other.

**Cause.** Calls to key holders loaded the files at their first use, with no last sound pair. The error was a `LayerfoldError`, which meant both bad input and the end of the process.

**Fix.** One context is loaded at the start, for all models. Only a `Fatal` error ends an aggregator: a ledger gone back, another cluster, spoiled counts or a later format.
Chores that nobody awaits outlive even those, since it would end only the chore, and unseen.

**Test.** Three tests in `tests/aggregator/test_containment.py`.

**Cost.** One more TLS context at each start. Not measured.

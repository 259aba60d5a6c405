# A dead aggregator hid behind 100 other names

**Found by.** A model reading other projects' reports about lists that are cut off.

**How it showed.** A hundred aggregators started and stopped under new names. Then one that always runs was killed. `status` did not list it, and the metric that pages had no zero for it.

**Cause.** The absences were read with a limit of 100, in the order of their names. An answer does not show that it was cut.

**Fix.** They are read whole, and [a drained aggregator leaves none](../aggregators-that-leave.md). `under` no longer takes a limit. Only `storage/paging.py` sets one, and each of its functions reads on, or returns what is left.

We read the three other limited reads of the ledger. The sweep of claims, the search for logs and the search of old verdicts were right, and now go through `paging`. Two more faults turned up:

- The clean-up of old absences had no guard, so it could delete the note of an aggregator that had just been lost again. Its batches had also stayed under etcd's 128 operations only through the limit.
- The watch on the evaluator's losses follows the first 128 makers by name, and said nothing of the rest. `status` now names them.

**Test.** `tests/simulation/test_absences.py`. `tests/storage/test_limits.py` fails if any other module gives a read a limit.

**Cost.** A status reads about 150 bytes more for each aggregator that was lost in the last week, beyond the hundredth.

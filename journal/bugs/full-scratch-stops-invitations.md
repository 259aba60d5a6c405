# Cut uploads that filled the scratch disk stopped all invitations

**Found by** a model trying to break the aggregator's fixes.

**How it showed.** With a scratch disk smaller than `spool_mb`, 14 cut uploads, or one phone's, kept every aggregator from inviting for 105 s.

**Cause.** A failed scratch write had just been made to stop invitations until a trial write landed. The starts of cut uploads gave way only at `spool_mb`, so the trial failed until they expired.

**Fix.** A full disk first drops those starts, and is a failure only if there were none.

**Test.** `tests/aggregator/test_full_scratch.py`.

**Cost.** Those phones send from the beginning.

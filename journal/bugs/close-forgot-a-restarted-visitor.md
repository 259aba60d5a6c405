# A close did not wait for the phones of a visitor that restarted at once

**Found by** a model checking a record of requests.

**How it showed.** A whole body reached a visitor, which was killed and was back in a second. The phone sent again within the promised time, and heard `stale`.

**Cause.** A visitor counted as lost only if its record in the ledger changed, or if it did not answer. The new process had the same address, and answered that it had no bodies.

**Fix.** The close also goes by when its line to that visitor last ended. A visitor's error counts as a loss too, where it had passed for an empty list.

**Test.** `test_a_close_waits_for_the_phones_of_a_visitor_that_is_back_already`.

**Cost.** A close within 10 s of any break in a line waits out those 10 s, if invited phones are still out.

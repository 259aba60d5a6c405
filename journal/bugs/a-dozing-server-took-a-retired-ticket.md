# A dozing aggregator took a ticket of a retired key

**How it showed.** A model reading the change that lets aggregators doze replaced the cluster's keys in a quiet simulation. Two seconds later an aggregator counted an upload whose ticket the retired key had signed.

**Cause.** A ticket was checked against the last view, which in a doze is up to 6 s old. The upload then caused a read, but nothing checked the ticket again.

**Fix.** The check waits for a fresh view if the server has dozed, as other answers from memory do.

**Test.** `test_a_ticket_key_that_was_replaced_in_a_doze_counts_no_update`.

**Cost.** It was not recorded.

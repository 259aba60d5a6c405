# A download was given up while it got further

**Found by.** A model testing the clients.

**How it showed.** On a link that kept cutting, one spoiled byte made a file start again. The second pass was given up after three requests, each further on than the last.

**Cause.** Progress was measured from the end of the first pass.

**Fix.** A fresh start resets that mark, up to three times. With no bound, a file that is always spoiled would be fetched for ever.

**Test.** `test_a_second_pass_gets_further_too_but_passes_do_not_go_on_for_ever` in `tests/client/test_transfers.py`.

**Cost.** None.

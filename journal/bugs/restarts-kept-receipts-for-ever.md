# Restarts kept receipts for ever

**Found by.** A model reviewing the code.

**How it showed.** With no phones and aggregators that restarted in turn, receipts of 26 s were still listed after 83 s.

**Cause.** A receipt's age needs the date and the time served to agree. Within a round, the second was counted from when this process first saw it.

**Fix.** The leader writes the time served, pauses included, beside the round's clock, in an optional field.

**Test.** `tests/simulation/test_retention.py::test_receipts_go_on_time_however_often_the_aggregators_restart`.

**Cost.** One number in the leader's beat.

# A lost round's ticket got a final refusal

**Found by** a model testing the operator's tools.

**How it showed.** After a backup, `keys replace`, some rounds and a restore, phones that held receipts were told `bad_ticket`, which means that they were never counted.

**Cause.** Any ticket that no known key had signed was called bad, though a ledger that went back cannot know the keys that came after it.

**Fix.** Each restore and rescue notes the numbers that it skipped. A ticket that fails its check and claims one of those gets `no_longer_known`.

**Test.** `test_a_lost_rounds_ticket_is_not_called_bad_when_its_key_was_lost_too` in `tests/operator/test_backup.py`.

**Cost.** A forged ticket for such a round is told `no_longer_known` too, which gives nothing away.

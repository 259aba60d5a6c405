# A deleted model's receipts stopped expiring, and its damage stopped backups

**Found by** a model testing backup, restore and rescue.

**How it showed.** After a restore, 3 of 3 files of its receipts outlived their retention. One bad byte in its manifest made three backups in a row save nothing.

**Cause.** Only the ledger knew which models were deleted, and their receipts were expired before the index was written.

**Fix.** Each index carries that list on. Expiry comes last, and its failure is reported once all is saved.

**Test.** `test_a_deleted_models_receipts_expire_after_a_restore_and_its_damage_stops_no_backup` in `tests/operator/test_coming_back.py`.

**Cost.** Not measured.

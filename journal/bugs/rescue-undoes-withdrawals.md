# A rescue shipped a rolled-back release and believed a revoked key

**Found by** a model reading the code, and shown on real processes by another.

**How it showed.** As soon as an aggregator started, a revoked key worked, and the version that had been rolled back was signed as release 2, after release 3.

**Cause.** The rescue left the release and the makers' keys as the old disk had them, and the commands that mend those need an aggregator.

**Fix.** A rescue withdraws the release under a new number, as a restore does. Phones' and makers' tokens are told to try again until `resume`.

**Test.** `test_a_rescue_ships_nothing_and_believes_no_maker_until_told` in `tests/operator/test_rescue.py`.

**Cost.** The operator must release a version again, and makers cannot read their receipts before `resume`. A revocation that no disk knows of still rests on the operator.

# One model's missing manifest blocked every model

**Found by.** A model testing the phones.

**How it showed.** A front end gave 404 for one model's files. All eight turns were `unavailable`, and the other model got none.

**Cause.** The manifest is fetched inside the check-in, before the phone notes which model has the turn, so none gave way.

**Fix.** Both clients note which model invited before they check the invitation, and that model gives way after any failure.

**Test.** `tests/phone/test_models.py::test_a_model_whose_manifest_does_not_come_gives_way_in_both_clients`.

**Cost.** None.

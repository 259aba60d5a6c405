# A phone's report was put down to another model

**Found by.** A model testing the phones.

**How it showed.** `no_kit` showed in the status of the model that had a kit, and not of the one that had none.

**Cause.** A report named no model, and counted for the next one that invited the phone. A model that has failed is left out of that very check-in.

**Fix.** It has an optional `model`, which the library fills. One for a model that is gone, or that the token does not allow, is dropped.

**Test.** `tests/operator/test_turn_reports.py::test_a_report_counts_for_the_model_that_it_names`, and `tests/phone/test_models.py`.

**Cost.** Apps of 0.5.0 still name none.

# A model without text took every turn

**Found by.** A model testing the phones.

**How it showed.** An app had text for one model, and none for another that needed more phones. All eight turns went to the second, and ended `no_text`. A model whose turns were always killed, and later found stale, did the same.

**Cause.** A model gave way only after a failure that was reported, so that a check-in would tell nothing of the text. [Using text once](../text-is-used-once.md) would have made this the usual case under masks.

**Fix.** It gives way after any turn with no receipt, unless that was cancelled. Without a budget the missing upload already shows as much, and a private turn no longer fails by its text.

**Test.** `tests/phone/test_models.py::test_a_model_whose_turn_gets_no_receipt_lets_the_others_go_first`.

**Cost.** A model whose phone was merely late is left out of that phone's next check-in.

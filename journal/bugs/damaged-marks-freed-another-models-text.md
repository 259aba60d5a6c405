# Damaged marks freed another model's text

**Found by.** A model testing the phones with two models.

**How it showed.** After one bit of the marks flipped, a turn of `en` mended the file, and `de` then sent its old text again.

**Cause.** The file was mended from the one text that the next call was given.

**Fix.** The file remembers the loss, and which models have had a turn since. Each model's first such turn notes all of its text, in every call.

**Test.** `tests/phone/test_used_text.py::test_they_cost_each_models_text`, and `test_damaged_marks_cost_each_models_text_in_every_call_of_its_turn` in `tests/client/test_secret_text.py`.

**Cost.** A model that the app adds later loses its first turn too.

# Naming the first model dropped its turn

**Found by.** A model testing the phones.

**How it showed.** A turn was saved with no name, and the next call said `default`. The update was not sent, and the folder held the model twice.

**Cause.** Shelves went by the app's spelling.

**Fix.** The first model keeps the shelf of whichever spelling first held anything. At first an empty shelf counted too, and a model testing the fix split the model with one `come_back`. Moving the files would have broken the paths of a release in use.

**Test.** `tests/phone/test_saved_state.py::test_the_first_model_is_the_same_with_its_name_and_without`.

**Cost.** A folder that already has both keeps both.

# `init` did not list all that it left behind

**Found by.** A model testing the clients.

**How it showed.** A file in `2_Dense/` was neither taken nor listed. Nor was any file of a hub model that `init` had not downloaded.

**Cause.** Only the top of the local folder was listed.

**Fix.** Every subfolder from which something was taken is listed too, and so is the hub's repository. If the hub cannot be asked, the list says so. `--json` now has the list too, and the note on 6 bits.

**Test.** `test_nested_files_and_named_code_travel_and_the_rest_is_listed` in `tests/models/test_own_models.py`, and `test_a_hub_model_comes_with_the_shards_that_its_index_lists` in `tests/models/test_sources.py`.

**Cost.** One more request to the hub.

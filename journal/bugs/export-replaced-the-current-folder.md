# `export .` left the shell in a deleted folder

**Found by.** A model testing the operator's tools.

**How it showed.** `export .` succeeded, and the shell saw nothing. A folder of mode 700 became 755, and a mount point failed after the whole model was written.

**Cause.** The draft was always renamed over the folder.

**Fix.** The draft takes the folder's mode. The current folder, a mount point, and a folder with another owner or a closed parent are filled from a draft inside them, the weights last. `lost+found` and a killed export's draft do not count as content.

**Test.** `test_an_empty_folder_is_filled_and_keeps_its_mode`, in `tests/models/test_own_models.py`.

**Cost.** Filling takes one rename for each file. A crash among those leaves a folder without the file that a loader opens.

**Tries and wrong guesses.** Filling every existing folder would be less code, and would give up the single step where it can be had.

# `--file '*'` took the untrained weights along

**Found by.** A model testing learning and exports.

**How it showed.** Every `export` failed on an asset called `model.safetensors`. Over 512 MiB the export was in shards and succeeded, and transformers loaded the untrained file that lay beside them.

**Cause.** `assets.gather` did not leave out the checkpoint's own files.

**Fix.** `--file` passes over the checkpoint's files and any name that a loader takes for weights, and a pattern that matches nothing else is an error. A cluster keeps its files for life, so `export` leaves those names out as well.

**Test.** `test_untrained_weights_that_travel_as_other_files_are_left_out`, in `tests/models/test_export.py`.

**Cost.** Phones of a cluster that was loaded so still download the extra file.

# `evaluate` skipped a maker whose folder was a link

**Found by.** A model testing the operator's tools.

**How it showed.** It exited 0, and recorded the other maker's score as the overall one.

**Cause.** `rglob` does not enter linked folders, and passes over what it cannot read.

**Fix.** `text_files` walks the folder itself. It follows links, but not round a circle, and raises by name on a broken link or a closed folder.

**Test.** `test_linked_folders_are_read_and_a_broken_link_is_named`, in `tests/client/test_training_text.py`.

**Cost.** A broken link of any name is now an error, since it may have been a folder.

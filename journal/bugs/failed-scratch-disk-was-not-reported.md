# A scratch disk that failed was reported to nobody

- **Found by** a model testing from outside, with a full and a read-only disk, and a model testing what the product reports, with a folder that a cleaner had
  removed.
- **How it showed.** Every slow upload got `overloaded`. `/readyz` was 200, and neither `status` nor the log named the disk.
- **Cause.** `ScratchDisk.run` turned an `OSError` into a refusal and forgot it, so only a stall was trouble. The folder was made only at the start, and its
  files have no names, so it looks unused.
- **Fix.** A failed call is logged as `disk_failed`, and is trouble until a trial write of 4 MiB succeeds, which is tried every 5 s. A lack of descriptors is
  not held against the disk. The folder is made again when a file is needed.
- **Test.** `test_a_full_disk_is_trouble_until_it_takes_a_write_again` and `test_a_folder_that_a_cleaner_removed_is_made_again`, in
  `tests/aggregator/test_scratch.py`.
- **Cost.** Such an aggregator invites nobody, though it could still take fast uploads. A disk with room for the trial but not for a body is ready and unready
  by turns.

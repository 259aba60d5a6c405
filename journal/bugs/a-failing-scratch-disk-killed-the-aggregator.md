# A failing scratch disk killed the aggregator

**Found by** a model testing the path of an update's bytes, with an ext4 on a loop device that began to give I/O errors.

**How it showed.** Wide sums had gone to `scratch_dir`, and their pages had left the cache. The next upload ended the process with SIGBUS, and its log had no word of it. The manual says that a server carries on if that disk fails.

**Cause.** `support/spill.py` maps its files. A page that cannot be read, or written back, is a signal and not an error. That is the only place where a server maps a file on a disk. It serves wide sums, masked cells, and what a close gathers.

**Fix.**

| Option | Verdict |
|---|---|
| `pread` and `pwrite` | Easy for wide sums. But cells are folded in place, and handed on as views to the commit, the close and the peers. Each would need a copy, in the memory that the file is there to save. |
| Fault the pages in first, with `MADV_POPULATE_READ` | They can leave again before they are used. |
| **Catch the signal** | Chosen: `support/_mapped.c`. It puts zeros in the place of the whole file, and the access goes on. |

That is safe because these files were already taken to give wrong bytes at any read. A wide sum has a tag, and a cell has its check. So the zeros are found as damage: the incarnation retires, and the sums come from storage. The server also stops using the disk, and reports it. A SIGBUS in any other mapping still ends the process.

**Test.** `test_a_file_whose_disk_fails_is_damage_and_the_process_lives`, in `tests/support/test_spill.py`. Without the fix it kills pytest's worker. The finder's script holds.

**Cost.** Some C, and memory for whatever is written to the zeros before the incarnation retires.

**Not fixed.** A disk that *hangs* holds whichever thread touches a mapped page. A close reads its own wide sums on the event loop, so that can stop the process until it is fenced.

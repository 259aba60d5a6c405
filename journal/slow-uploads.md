# Where a slow upload waits

**Problem.** A phone takes about 20 s to send 30 MB, and nothing can be folded until the last byte is checked. So hundreds of bodies are open at once. They went to
unlinked files to keep memory bounded, and in a paced round that is nearly every byte. It turned out to cost four times as much as receiving into memory.

`experiments/spool_paths.py` has 48 phones send at 6 MB/s, and hashes each body once. The figures are server core-s per GB in three alternating runs, after a warm-up,
on a 32-core virtual machine (Linux 7.3, ext4) at a load average of 83 to 185.

| Way | Core-s per GB | Why not |
|---|---|---|
| A new file, 1 MiB chunks, `SO_RCVLOWAT` | 1.13, 1.30, 1.32 | Kept, for what does not fit in memory |
| ... without `SO_RCVLOWAT` | 1.44, 1.62, 1.68 | And these phones write 64 KiB at a time. Real packets are smaller. |
| ... 2 MiB chunks | 1.28, 1.47, 1.61 | |
| ... 64 KiB chunks | 3.31, 3.49, 4.44 | Used only once the chunks' memory budget is spent |
| `splice` from socket to file | 0.96, 1.09, 1.06 | Linux only, and not under TLS |
| Reused files | 0.94, 1.03, 1.00 | An update would stay on the disk after it was folded |
| `O_DIRECT`, read back into a pooled buffer | 0.59, 0.70, 0.74 | 300 GB of real disk traffic a round |
| Receiving into a mapped file, new | 0.99, 1.18, 0.79 | |
| ... **reused** | 0.26, 0.30, 0.30 | The mappings count as the process's memory. Page faults stall the event loop, and a full disk can be SIGBUS. |
| ... reused, mapped 2 MiB at a time, faulted in by a thread | 0.76, 0.82, 0.77 | Safe, but most of the gain is gone |
| ... the same with new files | 3.24, 3.19, 1.25 | |
| **Pooled memory, no file** | **0.28, 0.31, 0.30** | Kept, as far as it goes |

## Wrong guesses

- *That the cost was allocating and freeing the file's pages.* Reusing files saves only a fifth, and so does `splice`, which saves a copy. No one part dominates. Only the ways that
  touch no page table and no filesystem for each upload come near memory.
- *That larger chunks would be cheaper.* Past 1 MiB they were dearer. We did not find out why.
- *That a window would keep the mapped file's speed without its dangers.* Mapping and faulting the window again is most of what reuse had saved.

## Choice

A reused mapped file is fast only because it stays in memory, so use memory and say so. A slow upload keeps its pooled buffer while enough of `memory_mb` is spare for fast ones, and
otherwise goes to a new file. Each further GB holds about 30 uploads.

On the real cluster the gain is smaller than the table suggests. With `bench --paced --speed 2 --phones 400 --kill none --set invite_s=60 --set deadline_s=130 --set quorum_wait_s=0`, run side by side at a load of 65 to 90,
the aggregators spent 82, 82 and 87 core-s when every slow upload went to a file, and 74, 77 and 83 with 3 GB for them. That is 0.5 core-s for each uploaded GB, not 0.95, and 7% of the aggregators' whole cost.
So short a round uses each buffer only a few times, and with cold buffers the last row of the table is 1.5 to 1.9. The peak memory rose from 1.7 GB to between 2.5 and 3.0.
A full-size pair was not run.

## Who gets the memory

In a full-size round that choice still sent 88% of the bytes through files: 512 MB held the first 17 uploads to come, of 150 open on each aggregator. But a file costs the same for any upload
of a size, while a buffer is held for as long as the upload lasts. So memory should go to the quickest. An upload is now judged after one second, and keeps its buffer if it will finish within
a limit that grows with the share of memory that is spare. Nothing is reserved for fast phones, because the limit falls to 8 s as the pool fills. In the first 8 GB of a ten-minute round, 27% then went through files.

Two ways to hold more were rejected by arithmetic. Taking pages only as bytes arrive would halve what an upload holds, but zeroing them costs 0.12 core-s a GB, about what it saves.
Keeping only each upload's tail in memory saves no more than choosing the quickest, and every check would have to read a body in pieces.

`memory_mb=1792` reached 3.08 GB in the ten-minute round, so the default is 1,536.

## How `memory_mb` is divided

Memory for transfers. The kernel gets a tenth for uploads (`layerfold_upload_kernel_bytes`) and a tenth for downloads' unsent bytes, besides up to 320 KiB a connection. When the rest runs short the slowest uploads go to files, with a tenth for writing them, and a tenth or the size of the largest for reading them back.

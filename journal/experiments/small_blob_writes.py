"""Ways for a node to write a batch of blobs, in turns: python small_blob_writes.py FOLDER

It prints each way's µs of processor for a file, in a new file and over a spare one.
"""

import collections
import fcntl
import mmap
import os
import random
import sys
import tempfile
import time
from pathlib import Path

BLOCK, TURNS, FLAGS = 4096, 25, os.O_WRONLY | os.O_CREAT
data = memoryview(mmap.mmap(-1, 8 << 20))
data[:] = os.urandom(len(data))


def as_shipped(path, size, is_spare):
    os.write(file := os.open(path, FLAGS | os.O_DIRECT), data[: size + -size % BLOCK])
    os.ftruncate(file, size)
    return file


def cached(path, size, is_spare):
    os.write(file := os.open(path, FLAGS | os.O_TRUNC), data[:size])
    os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)  # This starts the writing.
    return file


def last_block_cached(path, size, is_spare):
    file, whole = os.open(path, FLAGS | os.O_DIRECT), size - size % BLOCK
    if is_spare:
        os.ftruncate(file, whole)
    os.write(file, data[:whole])
    fcntl.fcntl(file, fcntl.F_SETFL, FLAGS)
    os.write(file, data[whole:size])
    return file


def batch(way, kept, size, is_spare):
    files = []
    for path in kept:
        path.rename(f"{path}.new") if is_spare else path.unlink()
        files.append(way(f"{path}.new", int(size * random.uniform(0.7, 1.3)), is_spare))
    for file in files:
        os.fsync(file)
    for path, file in zip(kept, files, strict=True):
        os.rename(f"{path}.new", path)
        os.close(file)


for size, count in (10_000, 10), (60_000, 10), (250_000, 5), (3_000_000, 2):
    for is_spare in False, True:
        with tempfile.TemporaryDirectory(dir=sys.argv[1]) as folder:
            ways, spent_s = (as_shipped, cached, last_block_cached), collections.Counter()
            kept = {way: [Path(folder, f"{way.__name__}{n}") for n in range(count)] for way in ways}
            for path in (path for paths in kept.values() for path in paths):
                path.write_bytes(data[:size])
            for way in ways * TURNS:
                began_s = time.thread_time()
                batch(way, kept[way], size, is_spare)
                spent_s[way.__name__] += time.thread_time() - began_s
        print(size, is_spare, {way: round(1e6 * s / TURNS / count) for way, s in spent_s.items()})

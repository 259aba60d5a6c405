import platform
import subprocess
import sys

import pytest

from layerfold.support import huge_heap

# In a process of its own, since the suite's heap has gaps of any size.
PROGRAM = """
import asyncio, psutil
from layerfold.support import heap

async def main():
    blocks = [b"x" * 50_000 for _ in range(2000)]
    kept, blocks = blocks[::100], None
    before_bytes, heap._TRIM_EVERY_S = psutil.Process().memory_info().rss, 0.01
    trimming = asyncio.create_task(heap.keep_trimmed())
    async with asyncio.timeout(30):
        while psutil.Process().memory_info().rss > before_bytes - 80e6:
            await asyncio.sleep(0.01)

asyncio.run(main())
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="only glibc has malloc_trim")
def test_the_gaps_between_live_blocks_are_given_back():
    subprocess.run([sys.executable, "-c", PROGRAM], check=True)


def mapping(start_mib, end_mib, held_mib, huge_mib=0, kind="rw-p 00000000 00:00 0 ", flags="rd wr"):
    head = f"\n{start_mib << 20:x}-{end_mib << 20:x} {kind}\nSize: 1 kB\nRss: {held_mib << 10} kB\nPss: 1 kB"
    return f"{head}\nAnonHugePages: {huge_mib << 10} kB\nVmFlags: {flags} ".encode()


def test_only_whole_blocks_of_plain_memory_are_looked_at():
    smaps = [
        mapping(1, 7, 6),
        mapping(10, 20, 1),
        mapping(20, 30, 10, huge_mib=10),
        mapping(30, 40, 10, flags="rd wr hg"),
        mapping(40, 50, 10, flags="rd wr nh"),
        mapping(50, 60, 10, kind="rw-p 00001000 fe:00 77 /lib/a.so"),
        mapping(60, 70, 10).replace(b"AnonHugePages", b"Other"),
        mapping(70, 72, 2, kind="rw-p 00000000 00:00 0     [heap]"),
    ]
    assert [start >> 20 for start in huge_heap._blocks(b"".join(smaps))] == [2, 4, 70]


GATHERING = """
import mmap, psutil, random
from layerfold.support import huge_heap

data = random.randbytes(20 << 20)
full, sparse = (mmap.mmap(-1, size_mib << 20, mmap.MAP_PRIVATE) for size_mib in (20, 400))
full[:] = data
sparse[::65536] = bytes(6400)
before_bytes = psutil.Process().memory_info().rss
huge_heap.gather()
assert psutil.Process().memory_info().rss < before_bytes + 30e6 and full[:] == data
"""


def test_gathering_changes_no_byte_and_leaves_sparse_memory_sparse():
    subprocess.run([sys.executable, "-c", GATHERING], check=True)

import platform
import subprocess
import sys

import pytest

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

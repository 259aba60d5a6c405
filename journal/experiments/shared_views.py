"""Whether this interpreter can slice one memoryview from several threads.  shared_views.py

Free-threaded CPython 3.14.7 cannot. It loses count of the views, and releases the buffer under those that are
left. Every buffer of a server is such a slice, and a released one is lent again (journal/one-machine.md).
"""

import sys
from concurrent.futures import ThreadPoolExecutor

THREADS = 4
arena = memoryview(bytearray(1000))


def slice_often(_):
    for _ in range(1_000_000):
        arena[1:5]


with ThreadPoolExecutor(THREADS) as threads:
    list(threads.map(slice_often, range(THREADS)))
print(f"No fault showed in {sys.version}")

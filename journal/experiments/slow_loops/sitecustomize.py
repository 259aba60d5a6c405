"""Makes each aggregator's event loop `SLOW` times slower, so that a small machine can overfill it.

    SLOW=10 PYTHONPATH=journal/experiments/slow_loops layerfold bench --models 4 --phones 36000 \\
        --seconds 90 --aggregators 2 --kill none --no-restart --processes 2 --seed 5

The loop sleeps for the added time, so the other processes keep their cores. See ../../full-loops.md.
"""

import asyncio
import os
import sys
import time

if "aggregator" in sys.orig_argv:
    run_once, times, owed_s = asyncio.BaseEventLoop._run_once, float(os.environ["SLOW"]), 0.0

    def run_once_slowly(loop):
        global owed_s
        began_s = time.thread_time()
        run_once(loop)
        owed_s += (time.thread_time() - began_s) * (times - 1)
        if owed_s > 0.001:
            began_s = time.monotonic()
            time.sleep(owed_s)
            owed_s -= time.monotonic() - began_s

    asyncio.BaseEventLoop._run_once = run_once_slowly

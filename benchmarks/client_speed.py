"""Times the Python client's calls against a local cluster: python benchmarks/client_speed.py [SHAPE...]"""

import asyncio
import functools
import json
import statistics
import sys
import tempfile
import time
import tracemalloc

import numpy as np

from layerfold.client import Client
from layerfold.local import LocalCluster
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.recipe import RecipeSettings
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.update import encode_update
from layerfold.sim import shapes

REPEATS = 5
WIRES = "float32", RecipeSettings().known_wire


async def measure(shape, name, call):
    """The median of several calls, and the peak memory of one more."""
    seconds, core_seconds = [], []
    for _ in range(REPEATS):
        started, started_cpu = time.perf_counter(), time.process_time()
        await call()
        seconds.append(time.perf_counter() - started)
        core_seconds.append(time.process_time() - started_cpu)
    tracemalloc.start()
    await call()
    peak_mb = round(tracemalloc.get_traced_memory()[1] / 1e6)
    tracemalloc.stop()
    ms, core_ms = (round(1000 * statistics.median(values), 1) for values in (seconds, core_seconds))
    print(
        json.dumps({"model": shape, "call": name, "ms": ms, "core_ms": core_ms, "peak_mb": peak_mb}),
        flush=True,
    )


async def invite(cluster, phone):
    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject=f"p{phone}")
    async with Client(cluster.urls, token) as client:
        while not isinstance(answer := await client.check_in(Profile(4)), Invitation):
            await asyncio.sleep(0.05)
    return token, answer


async def time_calls(cluster, shape, cache):
    invited = await asyncio.gather(*(invite(cluster, phone) for phone in range(len(WIRES) * (REPEATS + 1))))
    (token, invitation), layout, timed = invited[0], shapes.layout(shape), functools.partial(measure, shape)
    deltas = {i: shapes.generate(layout.layers[i], 1e-3, np.random.default_rng(i)) for i in range(20, 24)}
    async with Client(cluster.urls, token) as client, Client(cluster.urls, token, cache_dir=cache) as caching:
        await caching.download(invitation)
        await timed("check_in", lambda: client.check_in(Profile(4)))
        await timed("download float32", lambda: client.download(invitation, "float32"))
        await timed("download int6", lambda: client.download(invitation, "int6"))
        await timed("download from the cache", lambda: caching.download(invitation))
        for wire in WIRES:
            await timed(
                f"encode {wire}", functools.partial(asyncio.to_thread, encode_update, layout, deltas, 1, wire)
            )
            body = encode_update(layout, deltas, 1, wire)
            await timed(f"upload {wire}", lambda body=body: client.upload(invited.pop()[1], body))


async def main():
    for shape in sys.argv[1:] or ["small", "tallow", "large"]:
        with tempfile.TemporaryDirectory() as scratch:
            at_once = {"commit_interval_s": 0}
            async with LocalCluster(scratch, 1, 1, ledger="sqlite", aggregator_settings=at_once) as cluster:
                await cluster.init(shapes.checkpoint(shape), RoundSettings(invite_s=0))
                await time_calls(cluster, shape, f"{scratch}/cache")


if __name__ == "__main__":
    asyncio.run(main())

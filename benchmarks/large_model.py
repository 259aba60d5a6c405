"""A round of a large model on real servers, with TLS: `python -m benchmarks.large_model --json`.

Phones fetch the 6-bit model and send skewed layers in 4 bits, flat out. Every total is then recomputed.
`peak_memory_gb` is the most that the kernel ever saw any server hold, up to the end of a download of the new
version in every precision. The defaults need about 25 GB of disk.
"""

import argparse
import asyncio
import json
import random
import re
import sys
import tempfile
from pathlib import Path
from typing import get_args
from unittest import mock

import aiohttp
import numpy as np
import psutil
from msgspec.structs import replace

from layerfold.learning import optimiser, rates
from layerfold.local import LocalCluster
from layerfold.operator import initialise
from layerfold.operator import settings as operator_settings
from layerfold.protocol import names, weights
from layerfold.protocol.recipe import Precision
from layerfold.sim import shapes
from layerfold.sim.bench import figures
from layerfold.sim.bench.load import Load, prepare
from layerfold.sim.bench.local import round_settings
from layerfold.sim.bench.slices import verify
from layerfold.sim.fleet import FleetSettings
from layerfold.sim.phones.payloads import write_pool
from layerfold.support.tasks import each


def say(words):
    print(words, file=sys.stderr, flush=True)


async def write_as_if_trained(blobs, storage, checkpoint, write=initialise.write_version_0):
    """A model's first closes are its lightest: they have no state to read, and keep no average."""
    manifest, steps = await write(blobs, storage, checkpoint), 2 * rates.SEARCH_STEPS
    momentum = shapes.generate(manifest.layout.layers[0], 1e-5, np.random.default_rng())
    data = weights.encode_file(optimiser.stored({"momentum": momentum, "trace": momentum}))
    state = names.version_file(0, "state", data)  # Every layer fetches this one, which saves disk.
    await blobs.put({state.name: data}, storage)
    layers = (replace(files, state=state, average=files.float32, steps=steps) for files in manifest.layers)
    return replace(manifest, layers=tuple(layers))


def peak_gb(node):
    processes = [top := psutil.Process(node.pid), *top.children(recursive=True)]
    statuses = (Path(f"/proc/{one.pid}/status").read_text() for one in processes)
    return max(int(re.search(r"VmHWM:\s*(\d+)", status)[1]) for status in statuses) * 1024 / 1e9


async def overflow_gb(cluster, node):
    async with (
        aiohttp.ClientSession() as session,
        session.get(f"{node.url}/metrics", ssl=cluster.ssl_context) as answer,
    ):
        return float(re.search(r"\nlayerfold_memory_overflow_bytes (.*)", await answer.text())[1]) / 1e9


async def restart(node):
    await node.kill()
    await asyncio.sleep(5)  # so that the others replay its logs
    await node.start()


async def kill_late(cluster, phones, options):
    if options.kill == "round":
        while phones.counted < 0.6 * options.phones:
            await asyncio.sleep(0.05)
        await restart(cluster.aggregators[-1])


async def core_seconds_of_close(cluster, published, kills):
    while not any('"sealed"' in node.log_path.read_text() for node in cluster.aggregators):
        await asyncio.sleep(0.05)
    roles = {"aggregator": cluster.aggregators, "storage": cluster.storage}
    before = {node.name: node.core_seconds() for node in cluster.nodes}
    if kills:
        await restart(cluster.aggregators[-1])
    await published.wait()
    return {
        role: sum(node.core_seconds() - before[node.name] for node in nodes) for role, nodes in roles.items()
    }


async def is_served(cluster, manifest):
    """Every layer in every precision, from one aggregator, checked against its name."""

    async def fetch(name):
        while True:
            async with session.get(f"{cluster.urls[0]}/v1/files/{name}", ssl=cluster.ssl_context) as answer:
                if "Retry-After" not in answer.headers:
                    return names.matches(name, await answer.read())
            await asyncio.sleep(float(answer.headers["Retry-After"]))

    wanted = {file.name: None for one in get_args(Precision) for file in manifest.layer_files(one)}
    async with aiohttp.ClientSession(read_bufsize=1 << 20) as session:
        return all(await each(list(wanted), fetch, 4))


async def play(cluster, pool, options):
    fleet = FleetSettings(workers=16, most_open=32, downloads="int6")
    load = Load(seed=options.seed, population=2_000_000, wire="int4", choice="priced", fleet=fleet)
    async with prepare(operator_settings.load(cluster.config_path), pool, load, 4) as phones:
        record, core_s, _ = await asyncio.gather(
            phones.run(),
            core_seconds_of_close(cluster, phones.published, options.kill == "close"),
            kill_late(cluster, phones, options),
        )
    return record, {
        "close_seconds": max((await cluster.status()).history, key=lambda one: one.version).close_s,
        "close_core_seconds": core_s,
        "layers_stepped": sum(layer.applied for layer in record.manifest.round.layers),
        "phones_by_layer": [layer.phones for layer in record.manifest.round.layers],
        "served": await is_served(cluster, record.manifest),
        "overflow_gb": [await overflow_gb(cluster, node) for node in cluster.aggregators],
        "peak_memory_gb": max(map(peak_gb, cluster.nodes)),
        "peak_memory_gb_by_node": {node.name: peak_gb(node) for node in cluster.nodes},
    }


async def measure(options, scratch):
    layout, pool = (
        shapes.of_sizes([options.millions * 10**6 // options.layers] * options.layers),
        scratch / "pool",
    )
    async with LocalCluster(
        scratch / "cluster",
        options.storage_nodes,
        options.aggregators,
        aggregator_settings={"memory_gb": options.memory_gb},
        tls=True,
    ) as cluster:
        say(f"Loading the model into {cluster.directory}")
        rules = round_settings(options.phones, None, {"quorum_wait_s": 600})  # so that every layer steps
        write = initialise.write_version_0 if options.untrained else write_as_if_trained
        with mock.patch.object(initialise, "write_version_0", write):
            await asyncio.gather(
                asyncio.to_thread(write_pool, pool, layout, "int4", options.seed),
                cluster.init(shapes.filled(layout, options.seed), rules),
            )
        say(f"Playing a round of {options.phones} phones")
        async with asyncio.timeout(1800):
            record, measured = await play(cluster, pool, options)
    say("Recomputing the totals from what was sent")
    checked = await verify(record, pool)
    return {
        "verified": checked["verified"] and measured["served"],
        "parameters": sum(layer.size for layer in layout.layers),
        **measured,
        "memory_setting_gb": options.memory_gb,
        "problems": checked["problems"],
        "seed": options.seed,
        "round": figures.of_round(record),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--millions", type=int, default=351, help="of parameters")
    parser.add_argument("--layers", type=int, default=24)
    parser.add_argument("--phones", type=int, default=120)
    parser.add_argument("--aggregators", type=int, default=3)
    parser.add_argument("--storage-nodes", type=int, default=3)
    parser.add_argument("--memory-gb", type=float, default=6, help="each aggregator's setting")
    parser.add_argument("--kill", choices=["round", "close"], help="an aggregator, during that")
    parser.add_argument("--untrained", action="store_true", help="a model's first close, which is lighter")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31))
    parser.add_argument("--directory", type=Path, help="put the cluster's disks under this")
    parser.add_argument("--json", action="store_true", help="print one line")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="layerfold-large-", dir=options.directory) as scratch:
        result = figures.rounded(asyncio.run(measure(options, Path(scratch))))
    print(json.dumps(result, indent=None if options.json else 2))
    sys.exit(not result["verified"])


if __name__ == "__main__":
    main()

"""Measures only the close, with a sum of every layer on each aggregator: `python -m benchmarks.close`.

The first round has no optimiser state to read, and no memory to reuse. With `--mbit`, every server gets a
network namespace, TLS and 1,500-byte packets.
"""

import argparse
import asyncio
import itertools
import json
import tempfile
import time
from contextlib import AsyncExitStack
from pathlib import Path

import numpy as np

from benchmarks.hosts import Hosts, enter_namespaces
from layerfold.client import Client, Timeouts, open_session
from layerfold.local import LocalCluster
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.update import encode_update
from layerfold.sim import shapes
from layerfold.sim.bench.local import round_settings
from layerfold.sim.bench.meter import Meter
from layerfold.sim.phones.clients import Clients
from layerfold.support.tasks import each

LAYERS_A_PHONE = 4


def bodies_of(options):
    layout, rng = shapes.layout(options.model), np.random.default_rng()
    by_size = {layer.size: layer for layer in layout.layers}
    deltas = {size: shapes.generate(layer, 1e-4, rng) for size, layer in by_size.items()}
    chosen = (range(start, start + LAYERS_A_PHONE) for start in range(0, len(layout.layers), LAYERS_A_PHONE))
    return [
        encode_update(layout, {i: deltas[layout.layers[i].size] for i in layers}, 1, options.precision)
        for layers in chosen
    ]


async def invited(phone, number):
    while (
        not isinstance(answer := await phone.check_in(Profile(LAYERS_A_PHONE)), Invitation)
        or answer.round < number
    ):
        await asyncio.sleep(0.05)
    return answer


async def fill(cluster, number, sent):
    """Leaves the round paused. `sent` has each body, with the aggregator that gets it."""
    async with AsyncExitStack() as stack:
        session = await stack.enter_async_context(open_session(cluster.ssl_context))
        trusting = (await Clients.of(cluster.urls, session, Timeouts())).options

        async def invite(index):
            body, url = sent[index]
            token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject=str(index))
            phone = await stack.enter_async_context(Client(url, token, **trusting))
            return phone, await invited(phone, number), body

        visits = await each(range(len(sent)), invite, 16)
        await cluster.operator.pause()
        await each(visits, lambda visit: visit[0].upload(*visit[1:]), max(24, len(cluster.urls)))


async def close(cluster, number, victim):
    meter, began = Meter(cluster), time.monotonic()
    watching = asyncio.create_task(meter.watch())
    await cluster.operator.resume()
    if victim:
        await victim.kill()
    while (await cluster.operator.version()).version < number:
        await asyncio.sleep(0.1)
    resumed_to_published_s, used = time.monotonic() - began, meter.read()
    watching.cancel()
    return {
        "round": number,
        "close_s": max((await cluster.status()).history, key=lambda one: one.version).close_s,
        "resumed_to_published_s": resumed_to_published_s,
        "core_s": used["server_core_seconds"],
        "aggregator_core_s": used["core_seconds_by_role"]["aggregator"],
        "aggregator_gb": used["peak_memory_gb"]["aggregator"],
    }


def place(options, scratch):
    hosts = Hosts(scratch / "hosts", options.packet_bytes)
    roles = {"storage": options.storage_nodes, "aggregator": options.aggregators, "ledger": 5}
    placements = {
        f"{role}-{i}": hosts.add(f"{role}-{i}", options.mbit, i % 3)
        for role, count in roles.items()
        for i in range(count)
    }
    if options.sites:
        hosts.separate_sites()
    return hosts, placements


async def measure(options, scratch):
    hosts, placements = place(options, scratch) if options.mbit else (None, {})
    bodies, counts = bodies_of(options), (options.storage_nodes, options.aggregators)
    async with LocalCluster(
        scratch / "cluster", *counts, ["maker-0"], tls=bool(hosts), placements=placements
    ) as cluster:
        sent = list(itertools.product(bodies, cluster.urls))
        sent += [(body, cluster.urls[-1]) for body in bodies] * (options.kill_after // len(bodies))
        await cluster.init(shapes.checkpoint(options.model), round_settings(len(sent), None, {}))
        for number in range(1, options.rounds + 1):
            victim = cluster.aggregators[-1] if options.kill_after else None
            await fill(cluster, number, sent)
            await asyncio.sleep(options.rest_s)
            figures = await close(cluster, number, victim)
            print(json.dumps({name: round(value, 2) for name, value in figures.items()}), flush=True)
            if victim:
                await victim.start()
                await victim.ready()
    if hosts:
        hosts.release()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", choices=["tenth", "tallow", "uneven", "large"], default="tallow")
    parser.add_argument("--precision", choices=["int4", "float32"], default="int4")
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--aggregators", type=int, default=2)
    parser.add_argument("--storage-nodes", type=int, default=5)
    parser.add_argument("--mbit", type=float, help="the speed of each server's link")
    parser.add_argument("--packet-bytes", type=int, default=1500, help="needs --mbit")
    parser.add_argument("--sites", action="store_true", help="three, 30 to 70 ms apart; needs --mbit")
    parser.add_argument("--rest-s", type=float, default=0, help="for the last version's copying to end")
    parser.add_argument(
        "--kill-after", type=int, default=0, metavar="N", help="kill an aggregator with N more updates"
    )
    parser.add_argument("--keep", type=Path, help="a folder for the cluster, which then stays")
    options = parser.parse_args()
    if options.mbit:
        enter_namespaces()
    with tempfile.TemporaryDirectory(prefix="layerfold-close-") as scratch:
        asyncio.run(measure(options, options.keep or Path(scratch)))


if __name__ == "__main__":
    main()

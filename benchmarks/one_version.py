"""How long a version takes to reach every storage node across sites: `python -m benchmarks.one_version`.

One writer stores a model's layers at once, as a close does. A site of three is dark, and the other
two are 50 ms apart. Every host has a network namespace with a limited link. It prints one line of JSON.
It needs Linux, etcd, iproute2, /dev/net/tun, and about a core for each node.
"""

import argparse
import asyncio
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import msgspec

from benchmarks.hosts import Hosts, enter_namespaces
from layerfold.local import LocalCluster
from layerfold.protocol import names, records
from layerfold.storage import connect
from layerfold.support.tasks import each
from layerfold.support.tls import Identity

BYTES_A_VALUE = 4, 2, 0.75, 1, 6
"""Of each of a layer's files in a model's first round."""
LAYERS = 24
WARMING_COMMITS = 5
"""From these the writer learns how far each node is, and which are silent."""
LIVE_SITES, DARK_SITE = (0, 2), 1


def layer_files(version: int, values: int) -> dict[str, bytes]:
    files = (os.urandom(64) + bytes(int(values * share)) for share in BYTES_A_VALUE)
    return {names.version_file(version, "state", data).name: data for data in files}


async def write(urls: list[str], identity: Identity, millions: list[float]) -> list[float]:
    """The seconds for each model, after one that warms the connections. No node sweeps these versions."""
    took_s = []
    async with connect(urls, identity) as cluster:
        nodes = (await cluster.ledger.read(records.STORAGE)).decoded(records.STORAGE, records.StorageMap)
        for sequence in range(1, 1 + WARMING_COMMITS):
            log = os.urandom(20 << 20)
            await cluster.blobs.put({names.log_file(names.SumName(99, "0", sequence), 0, log): log}, nodes)
            await asyncio.sleep(1)
        for version, size in enumerate([10, *millions], 1):
            layers = [layer_files(version, int(size * 1e6 / LAYERS)) for _ in range(LAYERS)]
            began_s = time.monotonic()
            await each(layers, lambda files: cluster.blobs.put(files, nodes), LAYERS)
            took_s.append(round(time.monotonic() - began_s, 2))
            await asyncio.sleep(1)
    return took_s[1:]


async def measure(options: argparse.Namespace, scratch: Path) -> dict[str, object]:
    hosts = Hosts(scratch / "hosts", options.packet_bytes)
    sites = {f"storage-{i}": i % 3 for i in range(options.nodes)}
    sites |= {f"ledger-{i}": LIVE_SITES[i % 2] for i in range(3)}
    placements = {name: hosts.add(name, options.mbit, site) for name, site in sites.items()}
    writer = hosts.add("writer", options.mbit, LIVE_SITES[0])
    hosts.separate_sites()
    async with LocalCluster(
        scratch / "cluster", options.nodes, 0, ledger="etcd", tls=True, ledger_nodes=3, placements=placements
    ) as cluster:
        live = [node for node in cluster.storage if sites[node.name] != DARK_SITE]
        await asyncio.gather(*(node.kill() for node in cluster.storage if node not in live))
        order = msgspec.json.encode((cluster.storage_urls, cluster.identity, options.millions))
        runs_s, least_share = [], 1.0
        for _ in range(options.runs):
            command = [*writer.prefix, sys.executable, "-m", __spec__.name, "--writer", order]
            process = await asyncio.create_subprocess_exec(*command, stdout=subprocess.PIPE)
            runs_s.append(json.loads((await process.communicate())[0]))
            for node in live:
                held = len(list(node.data_dir.glob("blobs/v*/*")))
                wanted = (1 + len(options.millions)) * LAYERS * len(BYTES_A_VALUE)
                least_share = min(least_share, held / wanted)
                for folder in node.data_dir.glob("blobs/v*"):
                    shutil.rmtree(folder)
    hosts.release()
    floors_s = [round(size * sum(BYTES_A_VALUE) * 8 / options.mbit, 1) for size in options.millions]
    return {"millions": options.millions, "floor_s": floors_s, "took_s": runs_s, "least_held": least_share}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--millions", type=float, nargs="+", default=[4.5, 45, 109], help="of values")
    parser.add_argument("--nodes", type=int, default=21)
    parser.add_argument("--mbit", type=float, default=2300)
    parser.add_argument("--packet-bytes", type=int, default=60_000)
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--directory", type=Path, help="each node takes 14 MB for a million values")
    parser.add_argument("--writer", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.writer:
        order = msgspec.json.decode(options.writer, type=tuple[list[str], Identity, list[float]])
        return print(json.dumps(asyncio.run(write(*order))))
    enter_namespaces()
    with tempfile.TemporaryDirectory(
        prefix="layerfold-version-", dir=options.directory, ignore_cleanup_errors=True
    ) as scratch:
        print(json.dumps(asyncio.run(measure(options, Path(scratch)))))


if __name__ == "__main__":
    main()

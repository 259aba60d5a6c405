"""Storage over bad links, on one machine: `python -m benchmarks.links CASE`. Fails if a limit is passed.

Storage nodes and some writers each get a network namespace, with TLS and 1,500-byte packets. A writer acts
as an aggregator does. It stores a blob and then writes to the ledger, beats twice a second, and at the
end reads other writers' blobs. It needs Linux, etcd, iproute2 and /dev/net/tun.
"""

import argparse
import asyncio
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from benchmarks.hosts import Hosts, enter_namespaces
from layerfold.errors import Unavailable
from layerfold.local import LocalCluster
from layerfold.protocol import names, records
from layerfold.storage import connect, roles
from layerfold.storage.coding import pieces
from layerfold.storage.interfaces import Transaction, under
from layerfold.support.tls import Identity

NODE_SITES = (0, 0, 1, 1, 2)
WARM_UP_S = 5


class Case(NamedTuple):
    writers: int = 3
    blob_mb: int = 8
    blobs_at_once: int = 1
    every_s: float = 1.5
    storage_mbit: int = 1000
    writer_mbit: int = 1000
    sites: bool = True
    fault: str = ""
    beat_bytes: int = 0
    only_reads: bool = False
    """After one blob of each writer's."""
    commit_limit_s: float = 4.0
    ledger_limit_s: float = 2.0
    """For the slowest 1%."""


FULL = Case(writers=24, blob_mb=3, blobs_at_once=3, every_s=0, storage_mbit=100, commit_limit_s=60)
CASES = {
    "lossy": Case(),
    "slow": Case(fault="slow"),
    "lost": Case(fault="lost", commit_limit_s=6, ledger_limit_s=5),
    "narrow": Case(writers=1, blob_mb=4, blobs_at_once=12, every_s=0, writer_mbit=200, commit_limit_s=10),
    "thin": Case(writers=2, blob_mb=5, every_s=0, storage_mbit=15, sites=False, commit_limit_s=5),
    "full": FULL._replace(sites=False),
    "crowd": FULL._replace(sites=False, writers=32, blob_mb=2, storage_mbit=25, beat_bytes=1500),
    "readers": FULL._replace(
        sites=False, writers=32, blob_mb=1, storage_mbit=25, beat_bytes=1500, only_reads=True
    ),
    "full-sites": FULL,
    "one-slow": FULL._replace(sites=False, fault="one-slow"),
    "one-down": FULL._replace(sites=False, fault="one-down"),
    "minority-down": FULL._replace(sites=False, fault="minority-down"),
}


async def write(urls: list[str], identity: Identity, case: Case, me: int, end: float) -> dict:
    waits_s = defaultdict(list)

    async def timed(kind, work):
        began = time.time()
        while True:
            with suppress(Unavailable):
                return await work(), waits_s[kind].append((began, time.time() - began))
            await asyncio.sleep(0.1)

    async def beat():
        written = Transaction("", {}, {f"beat/{me}": b"x" * case.beat_bytes})
        while time.time() < end:
            await timed("ledger", lambda: cluster.ledger.write(written))
            await asyncio.sleep(0.5)

    async def commit(name, data):
        await cluster.blobs.put({name: data}, nodes)
        await cluster.ledger.write(Transaction("", {}, {f"blob/{name}": b""}))

    async def read_some():
        listed = [key.removeprefix("blob/") for key in (await cluster.ledger.read(under("blob/"))).entries]
        await asyncio.gather(*map(cluster.blobs.get, random.sample(listed, min(len(listed), 4))))

    async def keep_committing():
        data = bytearray(os.urandom(case.blob_mb * 10**6))
        while (began := time.time()) < end:
            data[:16] = os.urandom(16)
            name = names.version_file(1, "state", data).name  # No node sweeps an unpublished version's.
            await timed("commit", lambda name=name: commit(name, data))
            while case.only_reads and time.time() < end:
                await timed("read", read_some)
            await asyncio.sleep(began + case.every_s - time.time())

    async with connect(urls, identity) as cluster:
        snapshot, _ = await timed("join", lambda: cluster.ledger.read(records.STORAGE))
        nodes = snapshot.decoded(records.STORAGE, records.StorageMap)
        await asyncio.gather(beat(), *(keep_committing() for _ in range(case.blobs_at_once)))
        await timed("read", read_some)
    return waits_s


async def etcd_leader(cluster: LocalCluster) -> int:
    async with connect(cluster.storage_urls, cluster.identity) as storage:
        for index, url in enumerate(node.url for node in cluster.ledger_nodes or cluster.storage):
            ledger_url = (await storage.peers.info(url)).ledger_url
            status = await storage.peers.call(f"{ledger_url}/v3/maintenance/status", {}, dict, 5)
            if status.get("leader") == status["header"]["member_id"]:
                return index
    sys.exit("etcd has no leader")


async def measure(name: str, count: int, seconds: float, scratch: Path) -> bool:
    case, hosts = CASES[name], Hosts(scratch / "hosts")
    sites = {f"storage-{i}": NODE_SITES[i] if count == 5 else i % 3 for i in range(count)}
    ledger_sites = {f"ledger-{i}": i % 3 for i in range(roles.usual_ledger_nodes(count))}
    voters, everywhere = list(ledger_sites or sites), sites | ledger_sites
    placements = {node: hosts.add(node, case.storage_mbit, site) for node, site in everywhere.items()}
    writers = [hosts.add(f"writer-{i}", case.writer_mbit, i % 3) for i in range(case.writers)]
    if case.sites:
        hosts.separate_sites()
    async with LocalCluster(
        scratch / "cluster", count, 0, ledger="etcd", tls=True, placements=placements
    ) as cluster:
        leader, start = await etcd_leader(cluster), time.time() + WARM_UP_S
        lost_site = everywhere[voters[leader]] if case.fault == "lost" else None
        running = []
        for me, host in enumerate(writers):
            if me % 3 != lost_site:
                order = msgspec.json.encode(
                    (cluster.storage_urls, cluster.identity, case, me, start + seconds)
                )
                command = [*host.prefix, sys.executable, "-m", __spec__.name, "--writer", order]
                running.append(await asyncio.create_subprocess_exec(*command, stdout=subprocess.PIPE))
        await asyncio.sleep(start - time.time())
        followers = [node for node in sites if node != voters[leader]]
        with ExitStack() as faults:
            if case.fault == "slow":
                for index in (leader, (leader + 2) % count):
                    hosts.limit(f"storage-{index}", 10, queue_ms=500)
            elif case.fault == "one-slow":
                hosts.limit(followers[0], case.storage_mbit / 20)
            elif case.fault:
                gone = {
                    "lost": [node for node, site in everywhere.items() if site == lost_site],
                    "one-down": followers[:1],
                    "minority-down": followers[: (count - 1) // 2],
                }[case.fault]
                everyone = [*placements, *(f"writer-{i}" for i in range(case.writers))]
                pairs = [pair for a in gone for b in everyone if b not in gone for pair in ((a, b), (b, a))]
                faults.enter_context(hosts.network.cut(pairs))
            results = [json.loads((await process.communicate())[0]) for process in running]
        complaints = sum(node.log_path.read_text().count('"ledger_status"') for node in cluster.storage)
        stored = [path for node in cluster.storage for path in node.data_dir.glob("blobs/v1/*")]
        blobs_bytes = len({pieces.blob_of(path.name) for path in stored}) * case.blob_mb * 1e6
        stored_a_byte = round(sum(path.stat().st_size for path in stored) / blobs_bytes, 2)
    hosts.release()
    waits = {
        kind: [wait_s for result in results for began, wait_s in result[kind] if began + wait_s > start]
        for kind in ("commit", "ledger", "read")
    }
    figures = {f"{kind}_s": np.percentile(waits[kind], (50, 99)).round(2).tolist() for kind in waits}
    done = sum(
        start < began + wait_s < start + seconds for result in results for began, wait_s in result["commit"]
    )
    passed = figures["commit_s"][1] <= case.commit_limit_s and figures["ledger_s"][1] <= case.ledger_limit_s
    figures |= {"reads": len(waits["read"])}
    figures |= {"mb_per_s": round(done * case.blob_mb / seconds, 1), "complaints": complaints // 2}
    print(
        json.dumps(
            {"case": name, "nodes": count, "passed": passed, "stored_a_byte": stored_a_byte} | figures
        ),
        flush=True,
    )
    return passed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", nargs="?", choices=CASES, default="lossy")
    parser.add_argument("--nodes", type=int, default=len(NODE_SITES))
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--writer", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.writer:
        order = msgspec.json.decode(options.writer, type=tuple[list[str], Identity, Case, int, float])
        return print(json.dumps(asyncio.run(write(*order))))
    enter_namespaces()
    with tempfile.TemporaryDirectory(prefix="layerfold-links-", ignore_cleanup_errors=True) as scratch:
        sys.exit(not asyncio.run(measure(options.case, options.nodes, options.seconds, Path(scratch))))


if __name__ == "__main__":
    main()

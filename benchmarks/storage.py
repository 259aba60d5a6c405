"""Times storage: `python -m benchmarks.storage [blobs|tls|logs|failover|idle|refill|restart|versions]`."""

import asyncio
import os
import random
import re
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path

import aiohttp
import psutil

from layerfold.protocol import names
from layerfold.storage.interfaces import Transaction
from layerfold.support.pages import huge_buffer
from layerfold.trust.authority import Authority
from tests.storage.rig import Rig, a_sum, until
from tests.storage.versions import History

LAYER_BYTES = 7_500_000


def core_seconds(nodes, etcd=False):
    processes = [psutil.Process(node.process.pid) for node in nodes]
    if etcd:
        processes = [child for process in processes for child in process.children()]
    return sum(sum(process.cpu_times()[:2]) for process in processes)


async def blobs(directory, identity=None, commits=25, warm_up=5, sums=9, every_s=0.6):
    """The commits of a ten-minute round: some of 24 layers' sums, each deleted once it is replaced."""
    layers = [huge_buffer(LAYER_BYTES) for _ in range(24)]
    for layer in layers:
        layer[:] = os.urandom(LAYER_BYTES)
    batches = [
        {n: a_sum(layers[n], sequence, n) for n in random.sample(range(len(layers)), sums)}
        for sequence in range(warm_up + commits)
    ]
    async with Rig(directory, 5, identity) as rig:
        storage, live, waits_s = await rig.storage(), {}, []
        for sequence, batch in enumerate(batches):
            if sequence == warm_up:
                waits_s, sender, nodes = [], time.process_time(), core_seconds(rig.nodes)
            began = time.monotonic()
            await rig.blobs.put({name: layers[n] for n, name in batch.items()}, storage)
            waits_s.append(time.monotonic() - began)
            await rig.blobs.delete([live[n] for n in batch if n in live])
            live |= batch
            await asyncio.sleep(began + every_s - time.monotonic())
        gb = commits * sums * LAYER_BYTES / 1e9
        print(
            f"a commit takes {statistics.median(waits_s):.3f} s (at worst {max(waits_s):.3f}), "
            f"core-s per GB of sums: sender {(time.process_time() - sender) / gb:.2f}, "
            f"nodes {(core_seconds(rig.nodes) - nodes) / gb:.2f}"
        )
        began, sender, nodes = time.monotonic(), time.process_time(), core_seconds(rig.nodes)
        for name in [*live.values()] * 5:
            await rig.blobs.get(name)
        gb = 5 * len(live) * LAYER_BYTES / 1e9
        print(
            f"one read at a time: {gb / (time.monotonic() - began):.2f} GB/s, core-s per GB: "
            f"reader {(time.process_time() - sender) / gb:.2f}, "
            f"nodes {(core_seconds(rig.nodes) - nodes) / gb:.2f}"
        )


async def tls(directory):
    await blobs(directory, Authority.open_or_create(directory / "tls").issue("node", ["127.0.0.1"]))


async def logs(directory, commits=30, warm_up=8, every_s=0.75, segment_bytes=1 << 30):
    """A lean round's 800 commits, with TLS: a log of about 26 MB and one layer's sum, kept for a while."""
    identity = Authority.open_or_create(directory / "tls").issue("node", ["127.0.0.1"])
    rng, memory, batches = random.Random(0), huge_buffer(32_000_000), []
    memory[:] = os.urandom(len(memory))
    for sequence in range(warm_up + commits):
        log, commit = memory[: rng.randint(20_000_000, len(memory))], names.SumName(1, "aa", sequence)
        segments = [log[start:][:segment_bytes] for start in range(0, len(log), segment_bytes)]
        batches.append({names.log_file(commit, *segment): segment[1] for segment in enumerate(segments)})
        batches[-1][a_sum(memory[:LAYER_BYTES], sequence)] = memory[:LAYER_BYTES]
    async with Rig(directory, 5, identity) as rig:
        storage = await rig.storage()
        for sequence, batch in enumerate(batches):
            if sequence in (0, warm_up):
                waits_s, sender, nodes = [], time.process_time(), core_seconds(rig.nodes)
            began = time.monotonic()
            await rig.blobs.put(batch, storage)
            waits_s.append(time.monotonic() - began)
            await rig.blobs.delete(batches[sequence - 4] if sequence >= 4 else [])
            await asyncio.sleep(began + every_s - time.monotonic())
        sender, nodes = time.process_time() - sender, core_seconds(rig.nodes) - nodes
        print(
            f"a commit takes {statistics.median(waits_s):.3f} s, core-s for 800: "
            f"sender {sender * 800 / commits:.0f}, nodes {nodes * 800 / commits:.0f}"
        )


async def failover(directory):
    async with Rig(directory, 5) as rig:
        for how in (signal.SIGKILL, signal.SIGSTOP):
            gaps = []
            for _ in range(5):
                leader = await rig.etcd_leader()
                await rig.set({"x": b""})
                leader.signal(how)
                began = time.monotonic()
                await until(lambda: rig.ledger.write(Transaction("probe", {}, {"x": b""})))
                gaps.append(round(time.monotonic() - began, 2))
                leader.kill()
                await rig.start(leader)
            print(f"{how.name} to the leader's node: seconds until a write lands {gaps}")


async def idle(directory, seconds=40):
    async with Rig(directory, 5) as rig:
        await History(rig).publish()
        await asyncio.sleep(10)
        before = core_seconds(rig.nodes), core_seconds(rig.nodes, etcd=True)
        await asyncio.sleep(seconds)
        after = core_seconds(rig.nodes), core_seconds(rig.nodes, etcd=True)
        nodes, etcd = ((b - a) * 600 / seconds for a, b in zip(before, after, strict=True))
        print(f"5 idle nodes, core-s in ten minutes: nodes {nodes:.1f}, etcd {etcd:.1f}")


async def refill(directory, versions=8, layer_bytes=LAYER_BYTES, layers=24):
    async with Rig(directory, 3) as rig:
        history, node = History(rig), rig.nodes[0]
        began, before = time.monotonic(), core_seconds(rig.nodes)
        for _ in range(versions):
            await history.publish(layer_bytes=layer_bytes, layers=layers)
        await until(lambda: all(other.blobs().keys() >= history.needed() for other in rig.nodes), 600)
        each = (core_seconds(rig.nodes) - before) / versions
        print(
            f"{versions / (time.monotonic() - began):.1f} versions a second, "
            f"nodes spend {each:.3f} core-s on each"
        )
        for prepare, name in ((node.kill, "restart"), (node.wipe, "refill")):
            prepare()
            began = time.monotonic()
            node.start()
            await until(node.is_ready, 600)
            seconds, files = time.monotonic() - began, node.blobs().values()
            print(
                f"{name}: {sum(path.stat().st_size for path in files) / 1e9:.2f} GB in {len(files)} files, "
                f"ready in {seconds:.1f} s, {core_seconds([node]):.1f} core-s, "
                f"{psutil.Process(node.process.pid).memory_info().rss >> 20} MiB"
            )


async def restart(directory, sums=40):
    """What the nodes copy when one comes back, with sums listed that nobody will replace."""

    async def copied_mb(node):
        async with aiohttp.request("GET", f"{node.url}/metrics") as response:
            return (
                float(re.search(r"\nlayerfold_storage_repaired_bytes_total (.*)", await response.text())[1])
                / 1e6
            )

    for how in ("kill", "wipe"):
        (directory / how).mkdir()
        async with Rig(directory / how, 5) as rig:
            history, node = History(rig), rig.nodes[0]
            await history.publish()
            for _ in range(sums):
                await history.commit(os.urandom(LAYER_BYTES))
            getattr(node, how)()
            began = time.monotonic()
            await rig.start(node)
            ready_s = time.monotonic() - began
            await asyncio.sleep(10)
            copied = [round(await copied_mb(one)) for one in rig.nodes]
            print(
                f"{how}: ready in {ready_s:.1f} s. Of {sums * LAYER_BYTES / 1e6:.0f} MB they copied {copied}"
            )


async def versions(directory):
    await refill(directory, versions=1000, layer_bytes=1000, layers=6)


if __name__ == "__main__":
    known = {run.__name__: run for run in (blobs, tls, logs, failover, idle, refill, restart, versions)}
    for name in sys.argv[1:] or known:
        with tempfile.TemporaryDirectory() as directory:
            asyncio.run(known[name](Path(directory)))

"""Disks that go wrong under a running etcd member."""

import asyncio
import base64
import os
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from random import Random

import psutil

from layerfold.errors import Unavailable
from layerfold.local import Node
from layerfold.sim.chaos.bare_http import Stall
from layerfold.sim.chaos.faults.processes import is_frozen, start_one_by_one
from layerfold.sim.chaos.node import FAILED_SYNC, lose_from_cache
from layerfold.sim.chaos.stage import Fault, Stage
from layerfold.storage import connect

_MANIFEST = b"-manifest."
_CHECKSUM_RECORD = b"\x08\x04"
"""The start of a record in etcd's log that only repeats the checksum so far."""


async def _freeze(stage: Stage, node: Node) -> None:
    node.pause()
    await stage.load.until(lambda: is_frozen(node), f"{node.name} did not freeze")


async def _flip_record(stage: Stage, rng: Random) -> bool:
    """One bit in each name of a manifest, so that every record still decodes."""
    node, flipped = rng.choice(stage.groups[-1]), set[bytes]()
    stage.note("flip bits in the records of", [node])
    await _freeze(stage, node)
    with (node.data_dir / "etcd/member/snap/db").open("r+b") as file:
        data, start = file.read(), -1
        while (start := data.find(_MANIFEST, start + 1)) >= 0:
            name = bytearray(data[start : start + len(_MANIFEST) + 16])
            if digits := [place for place, byte in enumerate(name) if chr(byte).isdigit()]:
                name[digits[0]] ^= 1
                os.pwrite(file.fileno(), name, start)
                flipped.add(bytes(name))
    node.resume()
    await stage.load.progress()

    everything, deadline_s = {"key": "AA==", "range_end": "AA=="}, stage.load.wire.stall_s
    async with connect([node.url for node in stage.storage], stage.cluster.identity) as cluster:
        for _ in range(int(deadline_s)):
            try:
                url = f"{(await cluster.peers.info(node.url)).ledger_url}/v3/kv/range"
                found = (await cluster.peers.call(url, everything, dict, 1.0))["kvs"]
                values = b" ".join(base64.b64decode(item.get("value", "")) for item in found)
                if not any(name in values for name in flipped):
                    return bool(flipped)
            except Unavailable:
                pass  # It is being replaced.
            await asyncio.sleep(1)
    raise Stall(f"the damaged records of {node.name} were not replaced")


def _append_unacknowledged(log: Path) -> str:
    """Add a record that nobody was told of, and return it as a hole."""
    data, last, end = log.read_bytes(), 0, 0
    while size := int.from_bytes(data[end : end + 7], "little"):
        last, end = end, end + 8 + size + (data[end + 7] & 7)
    checksum_end = next(place for place in range(last + 11, end) if data[place] < 128) + 1
    record = _CHECKSUM_RECORD + data[last + 10 : checksum_end]
    padding = -len(record) % 8
    frame = len(record).to_bytes(7, "little") + bytes([padding and 128 | padding]) + record + bytes(padding)
    with log.open("r+b") as file:
        os.pwrite(file.fileno(), frame, end)
    return f"{end} {len(frame)} {log}"


def _is_dead(process: psutil.Process) -> bool:
    return process.status() == psutil.STATUS_ZOMBIE  # Its parent is frozen.


async def _fail_syncs(stage: Stage, rng: Random) -> bool:
    """On each member in turn, etcd dies with its last record only in the cache. Then the power is cut.

    The disks are in memory, so the cache is simulated: the record goes when a node drops that file from the
    cache, or else with the power.
    """
    holes = {}
    with ExitStack() as cached:
        for node in rng.sample(stage.groups[-1], len(stage.groups[-1])):
            stage.note("fail a sync of", [node])
            await _freeze(stage, node)
            for etcd in psutil.Process(node.pid).children():
                etcd.kill()
                await stage.load.until(partial(_is_dead, etcd), f"the etcd of {node.name} did not die")
            switch, logs = f"{FAILED_SYNC}-{node.name}", node.data_dir.glob("etcd/member/wal/*.wal")
            holes[switch] = _append_unacknowledged(max(logs))
            cached.enter_context(stage.switches.on(switch, holes[switch]))
            node.resume()
            await asyncio.sleep(0.5)
            await stage.ready([node])
        await stage.load.progress()
        fired = await stage.kill(stage.aggregators + stage.storage)
        for switch, hole in holes.items():
            if not stage.switches.felt_by(switch):
                lose_from_cache(hole)
    await start_one_by_one(stage, rng, stage.aggregators + stage.storage)
    return fired


FAULTS = (
    Fault("flipped_record", "storage", _flip_record),
    Fault("failed_syncs_then_power_cut", "all", _fail_syncs),
)

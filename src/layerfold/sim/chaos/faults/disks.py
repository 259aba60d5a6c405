"""Disks that are slow or full, or that come back empty, old or corrupt. Only a minority ever loses data."""

import asyncio
import os
import shutil
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from random import Random
from typing import Literal

from layerfold.local import Node
from layerfold.protocol import names
from layerfold.sim.chaos import network
from layerfold.sim.chaos.faults import partitions
from layerfold.sim.chaos.faults.processes import hold, is_frozen, kill_while_starting, start_one_by_one
from layerfold.sim.chaos.stage import DISK_SIZE, Fault, Stage
from layerfold.storage.coding import pieces


async def _hamper(kind: str, survivable: bool, stage: Stage, rng: Random) -> bool:
    nodes = stage.minority(rng) if survivable else stage.majority(rng, stage.blob_nodes)
    stage.note(kind, nodes)
    switches = [f"{kind}-{node.name}" for node in nodes]
    with ExitStack() as hampered:
        for switch in switches:
            hampered.enter_context(stage.switches.on(switch, rng.choice((0.3, 2, 20))))
        await stage.load.until(
            lambda: any(map(stage.switches.felt_by, switches)), "no write reached the disks"
        )
        await (stage.load.progress() if survivable else asyncio.sleep(rng.uniform(1, 4)))
    return True


async def _fill_volume(stage: Stage, rng: Random) -> bool:
    """The file system itself runs out of room, for etcd too."""
    node = rng.choice(stage.storage)
    stage.note("fill the volume of", [node])
    filler, space = node.data_dir / "filler", os.statvfs(node.data_dir)
    size_bytes = (space.f_blocks - space.f_bfree) * space.f_bsize + 2**27
    network.run("mount", "-o", f"remount,size={size_bytes}", str(node.data_dir))
    fired, progress = False, asyncio.ensure_future(stage.load.progress())
    with ExitStack() as healing, filler.open("wb", buffering=0) as file:
        healing.callback(network.run, "mount", "-o", f"remount,{DISK_SIZE}", str(node.data_dir))
        healing.callback(filler.unlink)
        healing.callback(progress.cancel)
        while not progress.done():
            try:
                while file.write(bytes(2**20)):
                    pass
            except OSError:
                fired = True
            await asyncio.sleep(0.01)
    await progress
    return fired


async def _destroy(stage: Stage, rng: Random, nodes: Sequence[Node]) -> bool:
    fired = await stage.kill(nodes)
    await stage.wipe(nodes)
    fired &= not any(any(node.data_dir.iterdir()) for node in nodes)
    await hold(stage, rng, survivable=True)
    await start_one_by_one(stage, rng, nodes)
    return fired


async def _empty(stage: Stage, rng: Random) -> bool:
    return await _destroy(stage, rng, [rng.choice(stage.storage)])


async def _interrupt_refill(stage: Stage, rng: Random) -> bool:
    nodes = stage.minority(rng)
    return await _destroy(stage, rng, nodes) and await kill_while_starting(stage, rng, nodes)


async def _empty_after_total_outage(stage: Stage, rng: Random) -> bool:
    fired = await stage.kill(stage.aggregators + stage.storage)
    await stage.wipe(stage.minority(rng))
    await start_one_by_one(stage, rng, stage.aggregators + stage.storage)
    return fired


async def _destroy_two_minorities(stage: Stage, rng: Random) -> bool:
    """The second goes the moment that the first says it is ready."""
    first, second = [], []
    for group in stage.groups:
        most = (len(group) - 1) // 2
        doomed = rng.sample(group, 2 * most)
        first += doomed[:most]
        second += doomed[most:]
    fired = await _destroy(stage, rng, first)
    await stage.ready(first)
    return await _destroy(stage, rng, second) and fired


async def _copy(source: Path, target: Path) -> None:
    await asyncio.to_thread(network.run, "cp", "-a", f"{source}/.", str(target))


async def back_up(stage: Stage, node: Node) -> None:
    """A frozen node's disk is what a snapshot of its volume would hold."""
    if node.name not in stage.backups:
        stage.backups[node.name] = node.directory / "backup"
        node.pause()
        await stage.load.until(lambda: is_frozen(node), f"{node.name} did not freeze")
        await _copy(node.data_dir, stage.backups[node.name])
        node.resume()


async def put_back(stage: Stage, rng: Random, nodes: Sequence[Node]) -> None:
    """Half of the copies are kept, to come back a second time when they are much older."""
    await stage.wipe(nodes)
    stage.note("restore an old copy of", nodes)
    for node in nodes:
        await _copy(stage.backups[node.name], node.data_dir)
        if rng.random() < 0.5:
            await asyncio.to_thread(shutil.rmtree, stage.backups.pop(node.name))


async def _old(with_everything: bool, stage: Stage, rng: Random) -> bool:
    nodes = stage.minority(rng)
    for node in nodes:
        await back_up(stage, node)
    await stage.load.progress()
    stopped = stage.aggregators + stage.storage if with_everything else nodes
    fired = await stage.kill(stopped)
    await put_back(stage, rng, nodes)
    await start_one_by_one(stage, rng, stopped)
    return fired


async def _old_with_witness_down(stage: Stage, rng: Random) -> bool:
    """Plain etcd loses a write here: the old and the cut-off nodes make a majority that never saw it."""
    voters = stage.groups[-1]
    most, order = (len(voters) - 1) // 2, rng.sample(voters, len(voters))
    old, behind, witnesses = order[:most], order[most : 2 * most], order[2 * most :]
    for node in old:
        await back_up(stage, node)
    stage.note("cut off", behind)
    others = partitions.names(old + witnesses + stage.aggregators)
    with stage.network.cut(partitions.both_ways(partitions.names(behind), others)) as dropped:
        await stage.load.progress()
        fired = await stage.kill(old + witnesses) and dropped() > 0
        await put_back(stage, rng, old)
    await stage.start(old)
    await asyncio.sleep(rng.uniform(4, 6))
    await stage.start(witnesses)
    return fired


def _damage(path: Path, rng: Random) -> bool:
    """Flip a byte among those in use, or cut the file short."""
    with suppress(FileNotFoundError), path.open("r+b") as file:
        if used := len(file.read(2**24).rstrip(b"\0")):
            place = file.seek(rng.randrange(used))
            if rng.random() < 0.2:
                file.truncate()
            else:
                flipped = file.read(1)[0] ^ 1 << rng.randrange(8)
                os.pwrite(file.fileno(), bytes([flipped]), place)
            return True
    return False


def _is_repaired(stage: Stage, node: Node, path: Path) -> bool:
    """The file is sound again, or its whole blob has replaced it, or most nodes have swept it."""
    blob = pieces.blob_of(path.name)
    for candidate in (path, path.with_name(blob)):
        with suppress(FileNotFoundError):
            return names.matches(candidate.name, candidate.read_bytes())
    folders = (other.data_dir / path.parent.relative_to(node.data_dir) for other in stage.blob_nodes)
    return sum(any(folder.glob(f"{blob}*")) for folder in folders) < len(stage.blob_nodes) // 2


async def _corrupt(stop: Literal["none", "those", "all"], stage: Stage, rng: Random) -> bool:
    """Running nodes get damaged blobs. Stopped ones get damage in any file, the ledger's included."""
    nodes = stage.minority(rng)
    stopped = {"none": [], "those": nodes, "all": stage.aggregators + stage.storage}[stop]
    await stage.kill(stopped)
    stage.note("corrupt", nodes)
    fired, damaged = False, []
    for node in nodes:
        # The files differ from run to run, so their draws must not move the fault's own.
        dice = Random(rng.getrandbits(64))
        # Unlike `rglob`, this passes over a folder that a running node removes meanwhile.
        found = (Path(folder, name) for folder, _, files in os.walk(node.data_dir) for name in files)
        for path in sorted(filter(Path.is_file, found)):
            is_blob = pieces.parse_blob(path.name) is not None
            if (is_blob or stopped) and dice.random() < (0.3 if is_blob else 0.6) and _damage(path, dice):
                fired = True
                damaged += [(node, path)] * is_blob
    await stage.start(stopped)
    await stage.load.progress()

    def all_repaired() -> bool:
        while damaged and _is_repaired(stage, *damaged[-1]):
            damaged.pop()
        return not damaged

    await stage.load.until(all_repaired, "the damaged blobs were not repaired")
    return fired


FAULTS = (
    Fault("slow_disk_minority", "storage", partial(_hamper, "slow_disk", True)),
    Fault("full_disk_minority", "storage", partial(_hamper, "full_disk", True)),
    Fault("full_disk_majority", "storage", partial(_hamper, "full_disk", False)),
    Fault("full_volume", "storage", _fill_volume, needs_namespaces=True),
    Fault("empty_disk", "storage", _empty),
    Fault("destroy_two_minorities", "storage", _destroy_two_minorities, weight=2),
    Fault("old_disk", "storage", partial(_old, False)),
    Fault("old_disk_after_total_outage", "all", partial(_old, True)),
    Fault("old_disk_with_witness_down", "storage", _old_with_witness_down, needs_namespaces=True),
    Fault("corrupt_blobs", "storage", partial(_corrupt, "none")),
    Fault("corrupt_disk", "storage", partial(_corrupt, "those")),
    Fault("interrupted_refill", "storage", _interrupt_refill),
    Fault("total_outage_with_empty_disk", "all", _empty_after_total_outage),
    Fault("total_outage_with_corrupt_disk", "all", partial(_corrupt, "all")),
)

"""A site stays silent until it has lost its votes, and then the rest meet a second fault."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from functools import partial
from random import Random
from typing import Literal

from layerfold.errors import Unavailable
from layerfold.local import Node
from layerfold.sim.chaos.bare_http import Stall
from layerfold.sim.chaos.faults import partitions
from layerfold.sim.chaos.faults.disks import back_up, put_back
from layerfold.sim.chaos.faults.membership import operating
from layerfold.sim.chaos.faults.processes import start_one_by_one
from layerfold.sim.chaos.stage import Fault, Stage
from layerfold.storage import messages
from layerfold.storage.client.peers import Peers

Disk = Literal["own", "old", "empty"]
DISKS: tuple[Disk, ...] = "own", "old", "empty"


async def _can_start_alone(peers: Peers, nodes: Sequence[Node], listed: int) -> bool:
    """Whether these are the only voters, and each has noted that."""
    for node in nodes:
        roll = await peers.call(node.url + messages.ROLL, None, messages.Roll, 10.0)
        report = (await peers.info(node.url)).report
        is_noted = report and (report.proven_removals == roll.removals or len(nodes) == listed)
        if not (is_noted and len(roll.counted) == len(nodes)):
            return False
    return True


async def until_only_voters(stage: Stage, rest: Sequence[Node]) -> None:
    wire = stage.load.wire
    deadline_s = wire.recorder.now_s() + wire.stall_s
    async with operating(stage) as cluster:
        while wire.recorder.now_s() < deadline_s:
            with suppress(Unavailable):
                if await _can_start_alone(cluster.peers, rest, len(stage.groups[-1])):
                    return
            await asyncio.sleep(1)
    raise Stall(f"the voters did not change in {wire.stall_s:g} s")


async def change_disk(stage: Stage, rng: Random, node: Node, disk: Disk) -> None:
    if disk == "old":
        await put_back(stage, rng, [node])
    elif disk == "empty":
        await stage.wipe([node])


@asynccontextmanager
async def dead(stage: Stage, rng: Random, site: Sequence[Node]) -> AsyncIterator[bool]:
    """The site dies and then returns, and one of its disks may be old or empty."""
    await back_up(stage, site[0])
    yield await stage.kill(site)
    await change_disk(stage, rng, site[0], rng.choice(DISKS))
    await start_one_by_one(stage, rng, site)


@asynccontextmanager
async def cut_off(stage: Stage, _: Random, site: Sequence[Node]) -> AsyncIterator[bool]:
    """The site's members run on, and come back counting by the old list of voters."""
    stage.note("cut off", site)
    others = partitions.names(node for node in stage.storage + stage.aggregators if node not in site)
    with stage.network.cut(partitions.both_ways(partitions.names(site), others)):
        yield True


async def _second_fault(is_cut_off: bool, is_power_cut: bool, stage: Stage, rng: Random) -> bool:
    voters = rng.sample(stage.groups[-1], len(stage.groups[-1]))
    site_size = 2 if len(voters) == 6 else 1
    site, rest = voters[:site_size], voters[site_size:]
    await back_up(stage, rest[0])
    async with (cut_off if is_cut_off else dead)(stage, rng, site) as fired:
        await until_only_voters(stage, rest)
        await stage.load.progress()
        everything = [node for node in stage.aggregators + stage.storage if node not in site]
        stopped = everything if is_power_cut else rest[:1]
        fired &= await stage.kill(stopped)
        await change_disk(stage, rng, rest[0], rng.choice(DISKS))
        await start_one_by_one(stage, rng, stopped)
        await stage.load.progress()
        await stage.ready(rest)
    return fired


FAULTS = (
    Fault("dead_site_then_restart", "storage", partial(_second_fault, False, False)),
    Fault("dead_site_then_power_cut", "all", partial(_second_fault, False, True)),
    Fault("cut_site_then_power_cut", "all", partial(_second_fault, True, True), needs_namespaces=True),
)

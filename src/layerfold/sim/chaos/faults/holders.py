"""Key holders that die, freeze, are cut off or forget, and an operator who asks them for a second plan."""

import asyncio
import shutil
from functools import partial
from random import Random

from layerfold.local import Node
from layerfold.sim.chaos import switches
from layerfold.sim.chaos.faults.partitions import both_ways, names
from layerfold.sim.chaos.faults.processes import hold, is_frozen, start_one_by_one
from layerfold.sim.chaos.stage import Fault, Stage

_BORNE, _MINORITY, _ALL = 2, 4, 9


def _pick(count: int, stage: Stage, rng: Random) -> list[Node]:
    return rng.sample(stage.cluster.holders, count)


async def _kill(count: int, stage: Stage, rng: Random) -> bool:
    fired = await stage.kill(nodes := _pick(count, stage, rng))
    await hold(stage, rng, count <= _BORNE)
    await start_one_by_one(stage, rng, nodes)
    return fired


async def _pause(count: int, stage: Stage, rng: Random) -> bool:
    stage.note("pause", nodes := _pick(count, stage, rng))
    for node in nodes:
        node.pause()
    await hold(stage, rng, count <= _BORNE)
    fired = all(map(is_frozen, nodes))
    for node in nodes:
        node.resume()
    return fired


async def _cut_off(count: int, stage: Stage, rng: Random) -> bool:
    stage.note("cut off", nodes := _pick(count, stage, rng))
    callers = rng.sample(stage.aggregators, rng.randint(1, len(stage.aggregators)))
    with stage.network.cut(both_ways(names(nodes), names(callers))) as dropped:
        await hold(stage, rng, count <= _BORNE)
        await stage.load.until(dropped, "nobody called a holder")
    return True


async def _wipe(call: str | None, stage: Stage, rng: Random) -> bool:
    """With a `call`, every holder keeps a close waiting there until four have lost their disks."""
    nodes, switch = _pick(_MINORITY, stage, rng), f"{switches.HOLD}{call}"
    with stage.switches.on(switch):
        await stage.load.until(lambda: not call or stage.switches.felt_by(switch), f"no holder got a {call}")
        fired = await stage.kill(nodes)
        await stage.wipe(nodes)
    await start_one_by_one(stage, rng, nodes)
    return fired


async def _put_back_old(stage: Stage, rng: Random) -> bool:
    """The operator asks for second plans throughout."""
    nodes, fired = _pick(_MINORITY, stage, rng), True
    with stage.switches.on(switches.ASK_TWICE):
        for source, target in ("data", "old"), ("old", "data"):
            fired &= await stage.kill(nodes)
            for folder in (node.data_dir.parent for node in nodes):
                shutil.rmtree(folder / target, ignore_errors=True)
                await asyncio.to_thread(shutil.copytree, folder / source, folder / target)
            await stage.start(nodes)
            await stage.ready(nodes)
            await stage.load.progress()
    return fired


async def _ask_twice(stage: Stage, _: Random) -> bool:
    with stage.switches.on(switches.ASK_TWICE):
        await stage.load.until(
            lambda: stage.switches.felt_by(switches.ASK_TWICE), "no bucket had a phone to spare"
        )
        await stage.load.progress()
    return True


FAULTS = (
    *(
        Fault(f"{verb}_{how_many}_holders", "holder", partial(act, count), needs_namespaces=act is _cut_off)
        for verb, act in (("kill", _kill), ("pause", _pause), ("partition", _cut_off))
        for how_many, count in (("two", _BORNE), ("four", _MINORITY), ("all", _ALL))
    ),
    Fault("wipe_four_holders", "holder", partial(_wipe, None)),
    Fault("wipe_four_voting_holders", "holder", partial(_wipe, "vote"), weight=2),
    Fault("wipe_four_releasing_holders", "holder", partial(_wipe, "release"), weight=2),
    Fault("old_disks_for_holders", "holder", _put_back_old),
    Fault("second_plan_for_holders", "holder", _ask_twice),
)

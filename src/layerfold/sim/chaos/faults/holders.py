"""Key holders that die, freeze, are cut off, forget or are replaced, and a second plan for them."""

import asyncio
import shutil
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from random import Random

import tomli_w

from layerfold.errors import Unavailable
from layerfold.local import Node
from layerfold.protocol import tokens
from layerfold.protocol.masking import Seat
from layerfold.sim.chaos import switches
from layerfold.sim.chaos.bare_http import Stall
from layerfold.sim.chaos.faults.partitions import both_ways, names
from layerfold.sim.chaos.faults.processes import hold, is_frozen, start_one_by_one
from layerfold.sim.chaos.record import Ending
from layerfold.sim.chaos.stage import Fault, Stage
from layerfold.support import config, files
from layerfold.trust import keys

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


def _edit(node: Node, change: Mapping[str, object]) -> None:
    files.write(
        node.config_path, tomli_w.dumps(config.merged(config.read_toml(node.config_path), change)).encode()
    )


async def _pin(stage: Stage, rng: Random, node: Node, paths: Sequence[str]) -> None:
    """That holder, each of the others and the operator take its keys, in any order."""
    name = config.read_toml(node.config_path)["name"]
    publics = tuple(tokens.public_hex(keys.load_key(Path(path))) for path in paths)
    stage.note(f"pin {len(publics)} keys of", [node])
    for party in rng.sample([*stage.cluster.holders, None], _ALL + 1):
        if party:
            _edit(party, {"holders": {name: publics}, **({"identity_keys": paths} if party is node else {})})
        else:
            await _seat(stage, name, Seat(node.url, publics))
        await asyncio.sleep(rng.uniform(0, 0.3))


async def _seat(stage: Stage, name: str, seat: Seat) -> None:
    """It ends the open round if that is empty, and its terms have another key."""
    first = stage.load.reader.seen_version + 1
    for _ in range(int(stage.load.wire.stall_s)):
        with suppress(Unavailable):
            await stage.load.until(lambda: any(one.running for one in stage.aggregators), "no aggregator ran")
            await (operator := stage.cluster.operator).seat_holder(name, seat)
            for number in range(first, (await operator.version()).version + 2):
                stage.load.wire.recorder.add(Ending(number))
            return
        await asyncio.sleep(1)
    raise Stall(f"{name} could not be seated")


def _new_identity(node: Node, rng: Random) -> str:
    keys.create_key(path := node.config_path.with_name(f"identity-{rng.getrandbits(64):x}.pem"))
    return str(path)


async def _change_identity(stage: Stage, rng: Random) -> bool:
    """With no restart: it signs with both keys until all have pinned the new one. Its box key changes too."""
    [node] = _pick(1, stage, rng)
    both = [*config.read_toml(node.config_path)["identity_keys"], _new_identity(node, rng)]

    def box_keys() -> int:
        return node.log_path.read_text().count("box_key_changed")

    for paths in both, both[-1:]:
        before = box_keys()
        await _pin(stage, rng, node, paths)
        await stage.load.until(lambda: box_keys() > before, "the box key did not change")  # noqa: B023
        await stage.load.progress()
    return True


async def _replace(stage: Stage, rng: Random) -> bool:
    """One is gone for good, with its disk and its identity."""
    fired = await stage.kill(nodes := _pick(1, stage, rng))
    await stage.wipe(nodes)
    await _pin(stage, rng, nodes[0], [_new_identity(nodes[0], rng)])
    await stage.start(nodes)
    return fired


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
    Fault("new_identity_among_holders", "holder", _change_identity, weight=2),
    Fault("replace_one_of_the_holders", "holder", _replace, weight=2),
    Fault("second_plan_for_holders", "holder", _ask_twice),
)

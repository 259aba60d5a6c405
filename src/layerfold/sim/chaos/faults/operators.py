"""An operator's acts with a crash in the middle, and an alarm of etcd that must need no operator."""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from random import Random

from layerfold.errors import Unavailable
from layerfold.operator.client import OperatorClient
from layerfold.sim.chaos.bare_http import Stall
from layerfold.sim.chaos.crowd import Load
from layerfold.sim.chaos.record import Ending, Revert
from layerfold.sim.chaos.stage import Fault, Stage
from layerfold.storage import connect

_POINTS = (
    "before_seal",
    "after_seal",
    "after_reduce",
    "after_put_manifest",
    "before_publish",
    "after_publish",
)


def _any_model(stage: Stage, rng: Random) -> tuple[Load, OperatorClient]:
    load = rng.choice([stage.load, *stage.load.lasting]) if stage.load.lasting else stage.load
    return load, stage.cluster.operator_of(load.wire.model.partition(".")[0] or None)


async def _revert(stage: Stage, rng: Random) -> None:
    load, operator = _any_model(stage, rng)
    version = rng.randint(load.reader.first_version, load.reader.seen_version)
    stage.note(f"revert to {version}")
    load.wire.recorder.add(Revert(version))
    load.wire.recorder.add(Revert(version, await operator.revert(version)))


async def _end_round(stage: Stage, rng: Random) -> None:
    load, operator = _any_model(stage, rng)
    number = (await operator.version()).version + 1
    stage.note(f"end round {number}")
    load.wire.recorder.add(Ending(number))
    await operator.end_round(number)


async def _with_a_crash(act: Callable[[Stage, Random], Awaitable[None]], stage: Stage, rng: Random) -> bool:
    load, point = stage.load, rng.choice(_POINTS)
    stage.note(f"crash {point}")
    with stage.switches.on(point, "crash"), suppress(Unavailable, Stall):
        await act(stage, rng)
        await load.until(lambda: stage.switches.felt_by(point), f"no node reached {point}")
    crashed = [node for node in stage.aggregators if node.name == stage.switches.felt_by(point)]
    await load.until(lambda: not any(node.running for node in crashed), "the node did not crash")
    await stage.start(crashed)
    return bool(crashed)


async def _raise_space_alarm(stage: Stage, rng: Random) -> bool:
    """In the name of a member that is not there to clear it."""
    node = rng.choice(stage.storage)
    stage.note("raise etcd's space alarm", [node])
    alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": str(rng.getrandbits(60) + 1)}
    with suppress(Unavailable):
        async with connect(stage.cluster.storage_urls, stage.cluster.identity) as storage:
            url = (await storage.peers.info(node.url)).ledger_url
            return "alarms" in await storage.peers.call(f"{url}/v3/maintenance/alarm", alarm, dict, 5.0)
    return False


FAULTS = (
    Fault("revert_and_crash", "aggregator", partial(_with_a_crash, _revert), weight=2),
    Fault("end_round_and_crash", "aggregator", partial(_with_a_crash, _end_round), weight=2),
    Fault("etcd_space_alarm", "storage", _raise_space_alarm),
)

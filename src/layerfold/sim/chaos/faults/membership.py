"""An operator adds, replaces and retires nodes while rounds run."""

from random import Random

from layerfold.sim.chaos.faults.processes import terminate
from layerfold.sim.chaos.stage import Fault, Stage


async def _add_aggregator(stage: Stage) -> None:
    node = stage.add("aggregator")
    await stage.start([node])
    stage.aggregators.append(node)
    stage.load.wire.urls.append(node.url)
    await stage.ready([node])


async def _retire_aggregator(stage: Stage, rng: Random) -> bool:
    node = rng.choice(stage.aggregators)
    fired = await terminate(stage, [node])
    stage.aggregators.remove(node)
    stage.load.wire.urls.remove(node.url)
    return fired


async def _add_then_retire_aggregator(stage: Stage, rng: Random) -> bool:
    await _add_aggregator(stage)
    await stage.load.progress()
    return await _retire_aggregator(stage, rng)


FAULTS = (Fault("add_then_retire_aggregator", "aggregator", _add_then_retire_aggregator, weight=2),)

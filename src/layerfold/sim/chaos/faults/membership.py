"""An operator adds, replaces and retires nodes while rounds run."""

from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from functools import partial
from random import Random

import tomli_w

from layerfold import storage
from layerfold.errors import LayerfoldError
from layerfold.local import Node
from layerfold.sim.chaos.bare_http import Stall
from layerfold.sim.chaos.faults.processes import terminate
from layerfold.sim.chaos.stage import Fault, Stage
from layerfold.storage import membership
from layerfold.support import config, files


def _update_settings(stage: Stage) -> None:
    """As an operator would, so that a node which restarts later knows where the others are."""
    lists = [{node.name: node.url for node in group} for group in stage.groups]
    nodes = dict(zip(("nodes", "ledger_nodes"), lists, strict=False))
    for node in stage.storage + stage.aggregators:
        change = nodes if node in stage.storage else {"storage": [other.url for other in stage.storage]}
        files.write(node.config_path, tomli_w.dumps(config.read_toml(node.config_path) | change).encode())


async def _replace_aggregator(stage: Stage, rng: Random) -> bool:
    old, new = rng.choice(stage.aggregators), stage.add("aggregator")
    stage.aggregators.append(new)
    _update_settings(stage)
    await stage.start([new])
    stage.load.wire.urls.append(new.url)
    await stage.ready([new])
    await stage.load.progress()
    fired = await terminate(stage, old)
    stage.aggregators.remove(old)
    stage.load.wire.urls.remove(old.url)
    return fired


@asynccontextmanager
async def operating(stage: Stage) -> AsyncIterator[storage.Cluster]:
    try:
        async with storage.connect([node.url for node in stage.storage], stage.cluster.identity) as cluster:
            yield cluster
    except LayerfoldError as error:
        raise Stall(f"the operator's command failed: {error}") from None


async def _add_then_retire(stage: Stage, cluster: storage.Cluster, old: Node, new: Node) -> None:
    await membership.add(cluster, new.name, new.url, stage.load.wire.stall_s)
    await stage.load.progress()
    await membership.retire(cluster, old.name, stage.load.wire.stall_s)


async def _replace_dead(stage: Stage, cluster: storage.Cluster, old: Node, new: Node) -> None:
    await stage.kill([old])
    await stage.wipe([old])
    await membership.replace(cluster, old.name, new.name, new.url, stage.load.wire.stall_s)


async def _swap_storage(
    swap: Callable[[Stage, storage.Cluster, Node, Node], Awaitable[None]], stage: Stage, rng: Random
) -> bool:
    """The old node's disk is destroyed the moment that the command returns."""
    old = rng.choice(stage.storage)
    new = stage.add("storage" if old in stage.blob_nodes else "ledger")
    stage.note("swap", [old, new])
    async with operating(stage) as cluster:
        stage.storage.append(new)
        _update_settings(stage)
        await new.start()
        await swap(stage, cluster, old, new)
        await stage.kill([old])
        await stage.wipe([old])
        stage.storage.remove(old)
        _update_settings(stage)
        nodes, _ = await membership.survey(cluster)
    return nodes.keys() == {node.name for node in stage.storage}


FAULTS = (
    Fault("add_then_retire_aggregator", "aggregator", _replace_aggregator, weight=2),
    Fault("add_then_retire_storage", "storage", partial(_swap_storage, _add_then_retire)),
    Fault("replace_dead_storage", "storage", partial(_swap_storage, _replace_dead)),
)

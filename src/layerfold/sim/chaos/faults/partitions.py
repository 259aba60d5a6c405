"""Packets that go missing between hosts, etcd's own among them."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from itertools import product
from random import Random

from layerfold.local import Node
from layerfold.sim.chaos.faults.processes import hold
from layerfold.sim.chaos.network import Packets
from layerfold.sim.chaos.stage import Fault, Role, Stage

Sides = tuple[list[str], list[str]]
Split = Callable[[Stage, Random], Awaitable[Sides]]


def names(nodes: Iterable[Node]) -> list[str]:
    return [node.name for node in nodes]


def both_ways(near: list[str], far: list[str]) -> list[tuple[str, str]]:
    return [*product(near, far), *product(far, near)]


async def _aggregator_from_storage(stage: Stage, rng: Random) -> Sides:
    """Phones still reach it."""
    anyone = rng.choice(stage.aggregators)
    return [(await stage.leader() if rng.random() < 0.5 else anyone).name], names(stage.storage)


async def _aggregator_from_majority(stage: Stage, rng: Random) -> Sides:
    """It can use the ledger through the nodes that it still reaches, and can save no blob."""
    return [rng.choice(stage.aggregators).name], names(stage.majority(rng))


async def _aggregators_from_phones(stage: Stage, rng: Random) -> Sides:
    return names(rng.sample(stage.aggregators, rng.randint(1, len(stage.aggregators)))), ["clients"]


async def _minority_from_peers(stage: Stage, rng: Random) -> Sides:
    """Aggregators still reach it, and it must not answer them from what it last knew."""
    minority = names(stage.minority(rng))
    return minority, [name for name in names(stage.storage) if name not in minority]


async def _minority_from_all(stage: Stage, rng: Random) -> Sides:
    minority, peers = await _minority_from_peers(stage, rng)
    return minority, peers + names(stage.aggregators)


async def _two_halves(stage: Stage, rng: Random) -> Sides:
    minority, peers = await _minority_from_peers(stage, rng)
    stranded, *others = names(rng.sample(stage.aggregators, len(stage.aggregators)))
    return [*minority, stranded], peers + others


async def _bridged(stage: Stage, rng: Random) -> Sides:
    """One storage node sees both sides, so each side can form a majority."""
    _, *rest = names(rng.sample(stage.storage, len(stage.storage)))
    return rest[::2], rest[1::2]


async def _full(split: Split, survivable: bool, stage: Stage, rng: Random) -> bool:
    near, far = await split(stage, rng)
    stage.note(f"cut {near} from {far}")
    with stage.network.cut(both_ways(near, far)) as dropped:
        await hold(stage, rng, survivable)
        return dropped() > 0


async def _one_way(split: Split, packets: Packets, stage: Stage, rng: Random) -> bool:
    """With "requests" one side cannot call the other, and can still be called. "replies" are lost replies."""
    near, far = rng.sample(await split(stage, rng), 2)
    pairs = both_ways(near, far) if packets == "replies" else list(product(near, far))
    stage.note(f"drop {packets} on {pairs}")
    with stage.network.cut(pairs, packets) as dropped:
        await asyncio.sleep(rng.uniform(1, 5))
        return dropped() > 0


async def _flapping(split: Split, stage: Stage, rng: Random) -> bool:
    near, far = await split(stage, rng)
    stage.note(f"flap {near} and {far}")
    drops = 0
    for _ in range(rng.randint(3, 5)):
        with stage.network.cut(both_ways(near, far)) as dropped:
            await asyncio.sleep(rng.uniform(0.1, 1.4))
            drops += dropped()
        await asyncio.sleep(rng.uniform(0.05, 0.5))
    return drops > 0


def _fault(name: str, role: Role, inject: Callable[[Stage, Random], Awaitable[bool]]) -> Fault:
    return Fault(name, role, inject, needs_namespaces=True, weight=2 if role == "aggregator" else 1)


FAULTS = (
    _fault("partition_aggregator", "aggregator", partial(_full, _aggregator_from_storage, True)),
    _fault("partition_aggregator_partly", "aggregator", partial(_full, _aggregator_from_majority, False)),
    _fault("partition_one_way_aggregator", "aggregator", partial(_one_way, _aggregator_from_storage, "all")),
    _fault("partition_flapping_aggregator", "aggregator", partial(_flapping, _aggregator_from_storage)),
    _fault(
        "lost_replies_to_aggregator", "aggregator", partial(_one_way, _aggregator_from_storage, "replies")
    ),
    _fault("lost_replies_to_phones", "aggregator", partial(_one_way, _aggregators_from_phones, "replies")),
    _fault("partition_minority", "storage", partial(_full, _minority_from_all, True)),
    _fault("partition_minority_from_peers", "storage", partial(_full, _minority_from_peers, True)),
    _fault("partition_bridged", "storage", partial(_full, _bridged, False)),
    _fault("partition_one_way_storage", "storage", partial(_one_way, _minority_from_all, "all")),
    _fault("partition_one_way_calls", "storage", partial(_one_way, _minority_from_all, "requests")),
    _fault("partition_flapping_storage", "storage", partial(_flapping, _minority_from_all)),
    Fault("partition_two_halves", "all", partial(_full, _two_halves, False), needs_namespaces=True),
)

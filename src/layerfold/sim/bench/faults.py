"""What befalls a local cluster's servers during a measured round."""

import asyncio
import time
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass
from typing import Literal

from layerfold.local import LocalCluster, Node
from layerfold.sim.bench.load import RunningLoad
from layerfold.sim.phones.arrivals import Waves
from layerfold.storage.sites import USUAL_SITES

Victim = Literal["none", "aggregator", "leader", "storage"]
Blow = Literal["kill", "freeze", "slow"]

_RESTART_S = 2.0
_FROZEN_S = 12.0
_STUTTER_S = 2.0
_SLOW_SHARE = 0.1
"""Of the time, for which a slow server runs."""
_DARK_SETTLES_S = 15.0
_RESTART_AT_SHARE = 0.9
_LOOK_S = 0.02


@dataclass(frozen=True, kw_only=True)
class Faults:
    """Beside the choice of a victim."""

    blow: Blow = "kill"
    at_close: bool = False
    """The blow falls when the first round begins to close, and not at the crest after half of the phones."""
    dark: bool = False
    """Every third server of each role is silent throughout."""
    restart: bool = False
    """Every server is killed and started again, once nine phones in ten are counted."""


@dataclass
class Struck:
    """What happened. Times are Unix seconds."""

    name: str = ""
    at: float | None = None
    over_at: float | None = None
    all_killed_at: float | None = None


@asynccontextmanager
async def lit_nodes(cluster: LocalCluster, faults: Faults) -> AsyncIterator[list[Node]]:
    """The nodes outside the dark site. A dark server's kernel takes connections, and says nothing more."""
    roles = (cluster.storage, cluster.ledger_nodes, cluster.aggregators) if faults.dark else ()
    dark = [node for nodes in roles for node in nodes[USUAL_SITES - 1 :: USUAL_SITES]]
    try:
        for node in dark:
            node.pause()
        await asyncio.sleep(_DARK_SETTLES_S if dark else 0)
        yield [node for node in cluster.nodes if node not in dark]
    finally:
        await asyncio.gather(*(node.kill() for node in dark))


async def choose(cluster: LocalCluster, victim: Victim, lit: Sequence[Node] | None = None) -> Node:
    """Of the aggregators that will do, the one that has worked most."""
    if victim == "storage":
        return cluster.storage[0]
    leaders = {one.name for one in (await cluster.status()).aggregators if one.leader}
    return max(
        (node for node in cluster.aggregators if lit is None or node in lit),
        key=lambda node: ((node.name in leaders) == (victim == "leader"), node.core_seconds()),
    )


async def strike(
    cluster: LocalCluster,
    lit: Sequence[Node],
    victim: Victim,
    faults: Faults,
    load: RunningLoad,
    phones: int,
    waves: Waves,
) -> Struck:
    struck = Struck()
    if victim != "none":
        await load.reaches(phones // 2)
        node = await choose(cluster, victim, lit)
        if faults.at_close:
            await _until_closing([one for one in cluster.aggregators if one in lit], load)
        else:
            await asyncio.sleep(waves.until_crest_s(time.time()))
        struck.name = node.name
        struck.at = time.time()
        await _hit(node, faults.blow)
        struck.over_at = time.time()
    if faults.restart:
        await load.reaches(round(_RESTART_AT_SHARE * phones))
        struck.all_killed_at = time.time()
        await asyncio.gather(*(node.kill() for node in lit))
        await asyncio.gather(*(node.start(wait=False) for node in lit))
    return struck


async def _until_closing(aggregators: Sequence[Node], load: RunningLoad) -> None:
    """By their logs, since asking them so often would be a load of its own."""

    def closings() -> int:
        return sum(node.log_path.read_bytes().count(b'"event": "closing"') for node in aggregators)

    earlier = closings()
    while closings() == earlier and not load.published.is_set():
        await asyncio.sleep(_LOOK_S)


async def _hit(node: Node, blow: Blow) -> None:
    if blow == "kill":
        await node.kill()
        await asyncio.sleep(_RESTART_S)  # As a service manager would.
        return await node.start()
    period_s, running_share = (_STUTTER_S, _SLOW_SHARE) if blow == "slow" else (_FROZEN_S, 0.0)
    for _ in range(round(_FROZEN_S / period_s)):
        node.pause()
        try:
            await asyncio.sleep(period_s * (1 - running_share))
        finally:
            node.resume()
        await asyncio.sleep(period_s * running_share)

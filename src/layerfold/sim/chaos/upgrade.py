"""Takes a cluster under load to a made-up next release, back, and there again, and finishes that upgrade."""

import asyncio
from collections.abc import Mapping, Sequence
from contextlib import suppress
from random import Random

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.local import Node
from layerfold.operator import rolling, upgrading
from layerfold.protocol import records
from layerfold.sim.chaos import next_release, switches
from layerfold.sim.chaos.bare_http import Stall
from layerfold.sim.chaos.cores import Cores
from layerfold.sim.chaos.faults.membership import operating
from layerfold.sim.chaos.stage import Stage
from layerfold.storage.client.ledger import LedgerClient

Turns = Mapping[str, asyncio.Lock]
"""By role. No fault of that role runs while its lock is held."""
_PROBE_S = 0.2


def _group(stage: Stage, role: str) -> list[Node]:
    return {"storage": stage.storage, "aggregator": stage.aggregators}.get(role, stage.cluster.holders)


def _as_server(stage: Stage, node: Node) -> rolling.Server:
    if node in stage.aggregators:
        return rolling.Server(node.name, "aggregator")
    return rolling.Server(node.name, "storage" if node in stage.blob_nodes else "ledger")


async def _start_as(stage: Stage, node: Node, is_next: bool) -> None:
    stage.switches.leave(f"{switches.NEXT_RELEASE}-{node.name}", "yes" * is_next)
    stage.note(f"start {'the next' if is_next else 'this'} release on", [node])
    await node.start(wait=False)


async def _restart(stage: Stage, node: Node, is_next: bool, fellows: Sequence[Node]) -> None:
    """By the rule that `install` and the chart follow. A maker restarts its key holder when it likes."""

    async def is_ready(one: Node) -> bool:
        with suppress(LayerfoldError):
            await one.ready(_PROBE_S)
            return True
        return False

    async def look() -> rolling.Look:
        answers = zip(fellows, await asyncio.gather(*map(is_ready, fellows)), strict=True)
        return rolling.Look({_as_server(stage, one) for one, answer in answers if answer})

    async def replace(_: str) -> None:
        stage.note("stop", [node])
        await node.stop()
        await _start_as(stage, node, is_next)

    cores = Cores()
    if node in stage.cluster.holders:
        await replace(node.name)
    else:
        everyone = [_as_server(stage, one) for one in fellows]
        try:
            await rolling.restart_one(
                {node.name: [_as_server(stage, node)]}, everyone, look, replace, stage.plan.stall_s
            )
        except LayerfoldError as error:
            raise Stall(str(error)) from None
    await stage.ready([node])
    stage.note(f"{node.name} is ready again, and meanwhile {cores}")


async def roll(stage: Stage, turns: Turns, is_next: bool, rng: Random, but_for: int = 0) -> None:
    """In any order. It leaves out so many nodes. Servers that faults add meanwhile get the same release."""

    def due(role: str) -> list[Node]:
        behind = [node for node in _group(stage, role) if stage.switches.runs_next(node.name) != is_next]
        return behind if role != "storage" or len(behind) > but_for else []

    for node in stage.cluster.nodes:
        stage.switches.leave(
            f"{switches.NEXT_RELEASE}-{node.name}", "yes" * stage.switches.runs_next(node.name)
        )
    stage.switches.leave(switches.NEXT_RELEASE, "yes" * is_next)
    while roles := [role for role in turns for _ in due(role)]:
        async with turns[role := rng.choice(roles)]:
            if nodes := due(role):
                await _restart(stage, rng.choice(nodes), is_next, _group(stage, role))
    await stage.load.progress()


async def _finish(stage: Stage) -> upgrading.Standing:
    """Faults may keep the command from an answer for a while."""
    async with operating(stage) as cluster, asyncio.timeout(stage.plan.stall_s):
        while True:
            with suppress(Unavailable):
                status = await stage.cluster.status()
                return await upgrading.finish(cluster.ledger, cluster.blobs, status, lambda _: None)


async def _stays_out(stage: Stage, node: Node) -> None:
    await _start_as(stage, node, is_next=False)
    await stage.load.until(lambda: not node.running, f"{node.name} did not end, with the previous release,")
    if "An upgrade has been finished" not in str(error := node.failure("did not say why it ended")):
        raise Stall(str(error))


async def _require_the_next_format(stage: Stage) -> None:
    async with operating(stage) as cluster:
        standing = await upgrading.check(cluster.ledger, cluster.blobs)
        raw = await LedgerClient(cluster.peers).read(records.ROUND, records.STORAGE)
    if behind := [name for name in standing.behind(next_release.FORMAT) if name.startswith("model-")]:
        raise Stall(f"two rounds after the upgrade, these have the old format: {behind}")
    for key, field in (records.ROUND, next_release.QUORUM_FIELD), (records.STORAGE, next_release.NODES_FIELD):
        if field not in raw.required(key, dict[str, object]):
            raise Stall(f"{key} lacks its new field, {field}")


async def go_through(stage: Stage, turns: Turns) -> None:
    """Where one can be spared, a node of this release is silent at the finish, and then returns."""
    rng = Random(f"{stage.plan.seed}/upgrade")
    spared = int(len(stage.blob_nodes) >= 3)
    stage.switches.leave(f"{switches.NEXT_RELEASE}-stranger", "yes")  # This run's commands found its cluster.
    for is_next, but_for in (True, 0), (False, 0), (True, spared):
        await roll(stage, turns, is_next, rng, but_for)
    async with turns["storage"], turns["aggregator"]:
        left = [node for node in stage.storage if not stage.switches.runs_next(node.name)]
        await stage.kill(left)
        stage.note(f"finished the upgrade: {(await _finish(stage)).rounds}")
        await stage.load.progress()
        await stage.load.progress()
        for node in left:
            await _stays_out(stage, node)
            await _start_as(stage, node, is_next=True)
        await stage.ready(stage.storage)
        if not left:  # Only a start writes the list of nodes.
            await _restart(stage, stage.storage[0], True, stage.storage)
        await (late := rng.choice(stage.aggregators)).stop()
        await _stays_out(stage, late)
        await _start_as(stage, late, is_next=True)
        await stage.ready([late])
        await _require_the_next_format(stage)

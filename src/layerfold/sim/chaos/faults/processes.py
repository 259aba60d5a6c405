"""Processes that die, freeze, restart or get the date wrong."""

import asyncio
import signal
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import ExitStack, asynccontextmanager
from functools import partial
from random import Random

import psutil

from layerfold.local import Node
from layerfold.sim.chaos.bare_http import Stall
from layerfold.sim.chaos.stage import Fault, Stage

Pick = Callable[[Stage, Random], Awaitable[Sequence[Node]]]

_ROUNDS_AT_PACE = 12
"""Rounds last a second or so, and these must fit the time that counts as a stall."""
_JUMPS_S = (-400 * 86_400, -3600, -5, 5, 3600, 30 * 86_400)


async def _aggregator(stage: Stage, rng: Random) -> Sequence[Node]:
    return [rng.choice(stage.aggregators)]


async def _leader(stage: Stage, _: Random) -> Sequence[Node]:
    return [await stage.leader()]


async def _all_aggregators(stage: Stage, _: Random) -> Sequence[Node]:
    return stage.aggregators


async def _minority(stage: Stage, rng: Random) -> Sequence[Node]:
    return stage.minority(rng)


async def _majority(stage: Stage, rng: Random) -> Sequence[Node]:
    return stage.majority(rng)


async def _all_storage(stage: Stage, _: Random) -> Sequence[Node]:
    return stage.storage


async def _everything(stage: Stage, _: Random) -> Sequence[Node]:
    return stage.aggregators + stage.storage


async def hold(stage: Stage, rng: Random, survivable: bool) -> None:
    """Outages near the time-outs are the awkward ones, so not every survivable one waits for a round."""
    wait_s, whole_round = rng.uniform(0.2, 4), rng.random() < 0.6
    await (stage.load.progress() if survivable and whole_round else asyncio.sleep(wait_s))


async def start_one_by_one(stage: Stage, rng: Random, nodes: Sequence[Node]) -> None:
    for node in rng.sample(nodes, len(nodes)):
        await stage.start([node])
        await asyncio.sleep(rng.choice((0, 0, 0.1, 0.6)))


async def _kill(pick: Pick, survivable: bool, stage: Stage, rng: Random) -> bool:
    nodes = await pick(stage, rng)
    fired = await stage.kill(nodes)
    await hold(stage, rng, survivable)
    await start_one_by_one(stage, rng, nodes)
    return fired


async def kill_while_starting(stage: Stage, rng: Random, nodes: Sequence[Node]) -> bool:
    for node in nodes:
        await node.start()
    await asyncio.sleep(rng.uniform(0, 1.5))
    fired = await stage.kill(nodes)
    await start_one_by_one(stage, rng, nodes)
    return fired


async def _interrupt_restart(stage: Stage, rng: Random) -> bool:
    fired = await _kill(_all_storage, False, stage, rng)
    return await kill_while_starting(stage, rng, rng.choice((stage.minority, stage.majority))(rng)) and fired


async def _signal_etcd(number: signal.Signals, stage: Stage, rng: Random) -> bool:
    """Only the ledger's member suffers. Its node goes on answering."""
    nodes = stage.minority(rng, stage.groups[-1:])
    stage.note(f"{number.name} to the etcd of", nodes)
    members = [child for node in nodes for child in psutil.Process(node.pid).children()]
    for member in members:
        member.send_signal(number)
    await stage.load.progress()
    for node in nodes:
        node.resume()
    return len(members) == len(nodes)


def is_frozen(node: Node) -> bool:
    return node.running and psutil.Process(node.pid).status() == psutil.STATUS_STOPPED


async def _pause(pick: Pick, survivable: bool, stage: Stage, rng: Random) -> bool:
    nodes = await pick(stage, rng)
    stage.note("pause", nodes)
    for node in nodes:
        node.pause()
    await hold(stage, rng, survivable)
    fired = all(map(is_frozen, nodes))
    for node in nodes:
        node.resume()
    return fired


async def terminate(stage: Stage, node: Node) -> bool:
    stage.note("terminate", [node])
    was_running = node.running
    await node.stop(stage.load.wire.stall_s)
    if node.returncode != 0:
        raise Stall(str(node.failure(f"did not stop cleanly on SIGTERM (status {node.returncode})")))
    return was_running


async def _restart(pick: Pick, _: bool, stage: Stage, rng: Random) -> bool:
    async def restart(node: Node) -> bool:
        fired = await terminate(stage, node)
        await stage.start([node])
        return fired

    return all(await asyncio.gather(*map(restart, await pick(stage, rng))))


async def _keep_failing(by_kill: bool, stage: Stage, rng: Random) -> bool:
    """Liveness: a minority fails again and again, and rounds must keep their pace all the while.

    A masked round has to wait for some faults of the key holders. So the failures begin beside the holders'
    current fault, the timing begins when that has healed, and the holders' next fault waits for its end.
    """
    nodes = stage.minority(rng)
    load = stage.load

    async def fail_once() -> bool:
        if by_kill:
            fired = await stage.kill(nodes)
            await stage.start(nodes)
        else:
            fired = await _pause(partial(_these, nodes), False, stage, rng)
        await asyncio.sleep(rng.uniform(1, 3))
        return fired

    async with _with_holders_well(stage, meanwhile=fail_once):
        goal = load.reader.seen_version + _ROUNDS_AT_PACE
        deadline_s = load.wire.recorder.now_s() + load.wire.stall_s
        failures = 0
        while load.reader.seen_version < goal:
            if load.wire.recorder.now_s() > deadline_s:
                raise Stall(f"{_ROUNDS_AT_PACE} rounds took over {load.wire.stall_s:g} s")
            failures += await fail_once()
    return failures > 1


@asynccontextmanager
async def _with_holders_well(stage: Stage, meanwhile: Callable[[], Awaitable[object]]) -> AsyncIterator[None]:
    """Takes the holders' turn, and repeats `meanwhile` until their current fault gives it up."""
    turn = asyncio.ensure_future(stage.holders_turn.acquire())
    try:
        await asyncio.sleep(0)
        while not turn.done():
            await meanwhile()
        yield
    finally:
        if not turn.cancel():
            stage.holders_turn.release()


async def _these(nodes: Sequence[Node], *_: object) -> Sequence[Node]:
    return nodes


async def _jump_clocks(pick: Pick, stage: Stage, rng: Random) -> bool:
    names = [f"clock-{node.name}" for node in await pick(stage, rng)]
    with ExitStack() as jumps:
        for name in names:
            stage.note(f"{name} jumps by {(jump_s := rng.choice(_JUMPS_S))} s")
            jumps.enter_context(stage.switches.on(name, jump_s))
        await stage.load.progress()
        await stage.load.progress()
    return all(map(stage.switches.felt_by, names))


FAULTS = (
    *(
        fault
        for verb, act in (("kill", _kill), ("pause", _pause), ("restart", _restart))
        for fault in (
            Fault(f"{verb}_aggregator", "aggregator", partial(act, _aggregator, True), weight=2),
            Fault(f"{verb}_leader", "aggregator", partial(act, _leader, True), weight=2),
            Fault(f"{verb}_all_aggregators", "aggregator", partial(act, _all_aggregators, False)),
            Fault(f"{verb}_storage_minority", "storage", partial(act, _minority, True)),
            Fault(f"{verb}_storage_majority", "storage", partial(act, _majority, False)),
            Fault(f"{verb}_everything", "all", partial(act, _everything, False)),
        )
    ),
    Fault("clock_jump_aggregators", "aggregator", partial(_jump_clocks, _all_aggregators), weight=2),
    Fault("clock_jump_storage", "storage", partial(_jump_clocks, _all_storage)),
    Fault("minority_keeps_restarting", "all", partial(_keep_failing, True), weight=2),
    Fault("minority_keeps_pausing", "all", partial(_keep_failing, False)),
    Fault("interrupted_restart", "storage", _interrupt_restart),
    Fault("kill_etcd", "storage", partial(_signal_etcd, signal.SIGKILL)),
    Fault("pause_etcd", "storage", partial(_signal_etcd, signal.SIGSTOP)),
)

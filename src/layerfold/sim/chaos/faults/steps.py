"""A fault at an exact step of a commit or a close, in whichever node reaches that step first."""

import asyncio
from contextlib import suppress
from functools import partial
from random import Random

from layerfold.local import Node
from layerfold.sim.chaos.bare_http import Stall
from layerfold.sim.chaos.faults.processes import hold, is_frozen
from layerfold.sim.chaos.stage import Fault, Role, Stage

_WRITES = ("join", "seats", "claim", "commit", "replay", "close", "seal", "reduce", "publish")
_KILLS_FOR_A_REPLAY = 10
_PUTS = ("put_log", "put_sums", "put_replay", "put_layer", "put_manifest")
_EXCHANGES = ("ask_live", "answer_live", "ask_replay", "answer_replay")
_STEPS = _WRITES + _PUTS + _EXCHANGES
_FENCED_AND_REPLAYED_S = 4.0


async def _restart(stage: Stage, victim: Node, switch: str) -> None:
    """The victim may just have met the trap itself, in a replay that some other fault caused."""
    await stage.kill([victim])
    stage.switches.set_again(switch, victim.name)
    await stage.start([victim])


async def _kill_in_a_paused_round(stage: Stage, victim: Node, switch: str) -> None:
    """A replay is stored only while its round is open, and these rounds close before a fence."""
    await stage.cluster.operator.pause()
    await _restart(stage, victim, switch)
    with suppress(TimeoutError, Stall):
        async with asyncio.timeout(_FENCED_AND_REPLAYED_S):
            await stage.load.until(lambda: stage.switches.felt_by(switch), "no replay")
    await stage.cluster.operator.resume()


async def cause_replays(stage: Stage, rng: Random, switch: str) -> None:
    """Kill aggregators, which leaves their logs behind, until one that replays has felt the switch."""
    for _ in range(_KILLS_FOR_A_REPLAY):
        victim, version = rng.choice(stage.aggregators), stage.load.reader.seen_version
        await asyncio.sleep(rng.uniform(0.4, 0.9))
        if switch.endswith(_EXCHANGES):
            await _restart(stage, victim, switch)
        else:
            await _kill_in_a_paused_round(stage, victim, switch)
        await stage.load.until(
            lambda: stage.switches.felt_by(switch) or stage.load.reader.seen_version > version + 1,  # noqa: B023
            "no round was published after a kill",
        )
        if stage.switches.felt_by(switch):
            return
        await stage.ready(stage.aggregators)


async def _trap(action: str, point: str, stage: Stage, rng: Random) -> bool:
    switches, load = stage.switches, stage.load
    with switches.on(point, action), suppress(Stall):
        if point.endswith("join"):
            newcomer = [rng.choice(stage.aggregators)]
            await stage.kill(newcomer)
            await stage.start(newcomer)
        if point.endswith("replay"):
            await cause_replays(stage, rng, point)
        await load.until(lambda: switches.felt_by(point), f"no node reached {point}")
    if (name := switches.felt_by(point)) is None:
        return False
    node = next(node for node in stage.aggregators + stage.storage if node.name == name)
    stage.note(f"{action} {point}", [node])
    match action:
        case "crash":
            await load.until(lambda: not node.running, f"{name} did not crash")
            await hold(stage, rng, survivable=True)
            await stage.start([node])
        case "freeze":
            # It wakes up fenced, or nearly so, and goes on with the step as if nothing had happened.
            await load.until(lambda: is_frozen(node), f"{name} did not freeze")
            await hold(stage, rng, survivable=True)
            node.resume()
    return True


def _fault(action: str, point: str, role: Role = "aggregator") -> Fault:
    return Fault(f"{action}_{point}", role, partial(_trap, action, point))


FAULTS = (
    *(_fault("crash", f"{when}_{step}") for step in _STEPS for when in ("before", "after")),
    *(_fault("freeze", f"before_{step}") for step in _STEPS),
    *(_fault("lose_reply", f"after_{step}") for step in _STEPS),
    *(_fault("delay", f"before_{step}") for step in _WRITES),
    *(_fault("crash", f"{when}_disk_write", "storage") for when in ("before", "after")),
    *(
        _fault(action, f"{when}_{step}")
        for step in ("terms", "votes")
        for action, when in (
            ("crash", "before"),
            ("crash", "after"),
            ("freeze", "before"),
            ("lose_reply", "after"),
            ("delay", "before"),
        )
    ),
)

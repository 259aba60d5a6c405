"""Restarts servers one at a time, each once the others can do without it. See journal/rolling-upgrades.md."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from typing import Literal, NamedTuple, TypeVar

from layerfold.errors import LayerfoldError
from layerfold.protocol.wording import listed
from layerfold.storage.messages import majority

Role = Literal["storage", "ledger", "aggregator"]
"""Without ledger nodes, the storage nodes keep the ledger, and their majority is its majority."""

T = TypeVar("T")

_POLL_S = 0.5


class Server(NamedTuple):
    name: str
    role: Role


class Look(NamedTuple):
    ready: Collection[Server]
    stopped: Collection[Server] = ()
    """Known to have no process. Any other node may hold a vote, even if it is not ready."""


Looking = Callable[[], Awaitable[Look]]


def _fewest_ready(role: Role, count: int) -> int:
    """Too few servers to spare one must pause the rounds, but not while another of them is down too."""
    return min(1 if role == "aggregator" else majority(count), count - 1)


def _gives_nothing(server: Server, fellows: Collection[Server], look: Look) -> bool:
    """An aggregator that is not ready serves nobody. Nor does such a node, if the rounds stand still."""
    if server in look.ready:
        return False
    if server.role == "aggregator" or server in look.stopped:
        return True
    has_majority = sum(one in look.ready for one in fellows) >= majority(len(fellows))
    return not (has_majority or any(one.role == "aggregator" for one in look.ready))


def why_not_stop(server: Server, everyone: Collection[Server], look: Look) -> str | None:
    fellows = [one for one in everyone if one.role == server.role]
    unready = [one.name for one in fellows if one != server and one not in look.ready]
    if _gives_nothing(server, fellows, look):
        return None
    if len(fellows) - 1 - len(unready) >= _fewest_ready(server.role, len(fellows)):
        return None
    return f"stopping {server.name} would stop the rounds, since these are not ready: {listed(unready)}"


async def until_none(objection: Callable[[], Awaitable[str | None]], wait_s: float) -> None:
    deadline_s = (clock := asyncio.get_running_loop().time)() + wait_s
    while why := await objection():
        if clock() > deadline_s:
            raise LayerfoldError(f"after {wait_s:g} s, {why}. No more servers were restarted")
        await asyncio.sleep(_POLL_S)


async def next_to_stop(
    machines: Mapping[T, Sequence[Server]], everyone: Collection[Server], looking: Looking, wait_s: float
) -> tuple[T, list[Server]]:
    """Waits until the others can do without one of these. Returns it, with its ready servers.

    One with a server that is not ready goes first, since it may be what keeps the others from stopping.
    """
    chosen: list[tuple[T, list[Server]]] = []

    async def objection() -> str | None:
        look, reasons = await looking(), []
        for machine, own in sorted(machines.items(), key=lambda its: all(s in look.ready for s in its[1])):
            if not (why := next(filter(None, (why_not_stop(one, everyone, look) for one in own)), None)):
                chosen.append((machine, [one for one in own if one in look.ready]))
                return None
            reasons.append(why)
        return reasons[0]

    await until_none(objection, wait_s)
    return chosen[0]


async def restart_one(
    machines: Mapping[T, Sequence[Server]],
    everyone: Collection[Server],
    looking: Looking,
    replace: Callable[[T], Awaitable[object]],
    wait_s: float,
) -> T:
    """`replace` stops and starts a machine's servers. Returns it once those that were ready are so again."""

    async def not_back() -> str | None:
        ready = (await looking()).ready
        away = [f"the {one.role} server {one.name}" for one in were_ready if one not in ready]
        return f"{listed(away)} is not ready again" if away else None

    machine, were_ready = await next_to_stop(machines, everyone, looking, wait_s)
    await replace(machine)
    await until_none(not_back, wait_s)
    return machine

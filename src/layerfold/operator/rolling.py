"""Restarts servers one at a time, each once the others can do without it. See journal/rolling-upgrades.md."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Sequence
from typing import Literal, NamedTuple

from layerfold.errors import LayerfoldError
from layerfold.protocol.wording import listed
from layerfold.storage.messages import majority

Role = Literal["storage", "ledger", "aggregator"]
"""Without ledger nodes, the storage nodes keep the ledger, and their majority is its majority."""

_POLL_S = 0.5


class Server(NamedTuple):
    name: str
    role: Role


def _fewest_ready(role: Role, count: int) -> int:
    """Too few servers to spare one must pause the rounds, but not while another of them is down too."""
    return min(1 if role == "aggregator" else majority(count), count - 1)


def why_not_stop(server: Server, everyone: Collection[Server], ready: Collection[Server]) -> str | None:
    """No aggregator is ready before `init`, and one that is not ready serves nobody."""
    if server.role == "aggregator" and server not in ready:
        return None
    fellows = [one for one in everyone if one.role == server.role]
    unready = [one.name for one in fellows if one != server and one not in ready]
    if len(fellows) - 1 - len(unready) >= _fewest_ready(server.role, len(fellows)):
        return None
    return f"stopping {server.name} would stop the rounds, since these are not ready: {listed(unready)}"


async def _until_none(objection: Callable[[], Awaitable[str | None]], wait_s: float) -> None:
    deadline_s = (clock := asyncio.get_running_loop().time)() + wait_s
    while why := await objection():
        if clock() > deadline_s:
            raise LayerfoldError(f"after {wait_s:g} s, {why}. No more servers were restarted")
        await asyncio.sleep(_POLL_S)


async def restart(
    servers: Sequence[Server],
    everyone: Collection[Server],
    find_ready: Callable[[], Awaitable[Collection[Server]]],
    replace: Callable[[], Awaitable[object]],
    wait_s: float,
) -> None:
    """`replace` stops and starts one machine's `servers`. Returns once those that were ready are so again."""
    were_ready = list[Server]()

    async def unsafe() -> str | None:
        ready = await find_ready()
        were_ready[:] = (one for one in servers if one in ready)
        return next(filter(None, (why_not_stop(one, everyone, ready) for one in servers)), None)

    async def not_back() -> str | None:
        ready = await find_ready()
        away = [f"the {one.role} server {one.name}" for one in were_ready if one not in ready]
        return f"{listed(away)} is not ready again" if away else None

    await _until_none(unsafe, wait_s)
    await replace()
    await _until_none(not_back, wait_s)

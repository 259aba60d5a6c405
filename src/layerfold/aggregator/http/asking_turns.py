"""Takes one model's questions and news to the first model's leader, who keeps the cluster's queue."""

import asyncio
import contextlib
import math
from collections.abc import Mapping

from layerfold.aggregator.closing.queue import FORGOTTEN_S, RENEW_S, Turn
from layerfold.aggregator.host import Host
from layerfold.aggregator.peers.exchange import OutOfReach
from layerfold.aggregator.placement import messages
from layerfold.aggregator.placement.lines import Line
from layerfold.protocol.reasons import Refusal
from layerfold.support.clock import now_s

_ANSWER_S = 2.0
"""A frozen leader of the first model holds another's close no longer."""


class AskingTurns:
    def __init__(self, host: Host, lines: Mapping[str, Line]) -> None:
        self._host, self._lines = host, lines
        self._refused_by, self._refused_s = "", -math.inf
        self._learnt_s = -math.inf
        """By then a new leader has heard of the closes that this one was waiting for."""

    async def ask(self, turn: Turn) -> bool | None:
        """None if nobody answered. A moment's silence undoes no refusal, since full links bring both."""
        view = state.view if (state := self._host.first.tracker.state) else None
        keeper = view.members[view.leader].name if view and view.leader else ""
        if turn.is_closing:
            return await self._send(keeper, turn)
        if keeper and keeper != self._refused_by and now_s() - self._refused_s < FORGOTTEN_S:
            self._refused_by, self._refused_s = keeper, now_s()
            self._learnt_s = now_s() + 2 * RENEW_S
        if now_s() < self._learnt_s:
            return False
        if (said := await self._send(keeper, turn)) is None:
            return False if now_s() - self._refused_s < FORGOTTEN_S else None
        self._refused_by, self._refused_s = keeper, -math.inf if said else now_s()
        return said

    async def _send(self, keeper: str, turn: Turn) -> bool | None:
        if keeper == self._host.settings.name:
            return self._host.closes.answer(turn, now_s())
        if line := self._lines.get(keeper):
            with contextlib.suppress(OutOfReach, Refusal, TimeoutError):
                async with asyncio.timeout(_ANSWER_S):
                    return (await line.ask(messages.Turn(*turn))).as_a(bool)
        return None

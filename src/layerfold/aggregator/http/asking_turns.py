"""Takes one model's questions and news to the server that keeps the cluster's line of closes."""

import asyncio
import contextlib
import math
from collections.abc import Callable, Mapping

from layerfold.aggregator.closing.cluster_turns import LEAST_VALUES
from layerfold.aggregator.closing.turns import FORGOTTEN_S
from layerfold.aggregator.host import Host
from layerfold.aggregator.peers.exchange import OutOfReach
from layerfold.aggregator.placement.lines import Line
from layerfold.aggregator.placement.messages import Reply, Turn
from layerfold.protocol.reasons import Refusal
from layerfold.support.clock import now_s
from layerfold.support.sharing import spawn


class AskingTurns:
    def __init__(
        self, host: Host, scope: str, lines: Mapping[str, Line], answer: Callable[[Turn], Reply]
    ) -> None:
        """`answer` is for when this server keeps the line."""
        self._host = host
        self._scope = scope
        self._lines = lines
        self._answer = answer
        self._told = 0, 0
        """The round that was given a turn, and the values that it was last said to have left."""
        self._refused_s = -math.inf
        self._telling = set[asyncio.Task[bool | None]]()

    async def may_close(self, number: int, values: int) -> bool:
        """A moment's silence does not undo a refusal, since full links and loops bring both."""
        if values < LEAST_VALUES:
            return True
        has_turn = await self._send(Turn(self._scope, number, values))
        if has_turn is None:
            has_turn = now_s() - self._refused_s >= FORGOTTEN_S
        elif not has_turn:
            self._refused_s = now_s()
        if has_turn:
            self._told = number, values
        return has_turn

    def note_left(self, number: int, values: int) -> None:
        if number == self._told[0] and values != self._told[1]:
            self._told = number, values
            self._tell()

    def note_storing(self, number: int) -> None:
        if number == self._told[0]:
            self._tell()

    def _tell(self) -> None:
        self._telling.add(task := spawn(self._send(Turn(self._scope, *self._told, is_closing=True))))
        task.add_done_callback(self._telling.discard)

    async def _send(self, turn: Turn) -> bool | None:
        """None if nobody answered."""
        view = state.view if (state := self._host.first.tracker.state) else None
        keeper = view.members[view.leader].name if view and view.leader else ""
        if keeper == self._host.settings.name:
            return self._answer(turn).as_a(bool)
        if line := self._lines.get(keeper):
            with contextlib.suppress(OutOfReach, Refusal):
                return (await line.ask(turn)).as_a(bool)
        return None

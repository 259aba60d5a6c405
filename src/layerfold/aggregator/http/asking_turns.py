"""Takes one model's questions and news to the server that keeps the cluster's line of closes."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping

from layerfold.aggregator.closing.cluster_turns import LEAST_VALUES
from layerfold.aggregator.host import Host
from layerfold.aggregator.peers.exchange import OutOfReach
from layerfold.aggregator.placement.lines import Line
from layerfold.aggregator.placement.messages import Reply, Turn
from layerfold.protocol.reasons import Refusal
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
        self._telling = set[asyncio.Task[bool]]()

    async def may_close(self, number: int, values: int) -> bool:
        if values < LEAST_VALUES:
            return True
        if has_turn := await self._send(Turn(self._scope, number, values)):
            self._told = number, values
        return has_turn

    def note_left(self, number: int, values: int) -> None:
        if number == self._told[0] and values < self._told[1]:
            self._told = number, values
            self._telling.add(task := spawn(self._send(Turn(self._scope, number, values, is_closing=True))))
            task.add_done_callback(self._telling.discard)

    async def _send(self, turn: Turn) -> bool:
        view = state.view if (state := self._host.first.tracker.state) else None
        keeper = view.members[view.leader].name if view and view.leader else ""
        if keeper == self._host.settings.name:
            return self._answer(turn).as_a(bool)
        if line := self._lines.get(keeper):
            with contextlib.suppress(OutOfReach, Refusal):
                return (await line.ask(turn)).as_a(bool)
        return True

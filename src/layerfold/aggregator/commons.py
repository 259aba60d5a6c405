"""The server, as each of its models sees it: what they share, and what it does for them."""

import contextlib
from collections.abc import Coroutine, Iterable
from typing import TYPE_CHECKING

from layerfold.aggregator import memory
from layerfold.aggregator.admission.checkin import Desk
from layerfold.aggregator.admission.load import Links
from layerfold.aggregator.closing.queue import Queue
from layerfold.aggregator.losses import Losses
from layerfold.aggregator.rhythm import Tempo
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.state.tracker import Tracker
from layerfold.holder.client import Acquaintance
from layerfold.protocol.names import FIRST_SCOPE
from layerfold.protocol.records import Member
from layerfold.storage.interfaces import Snapshot
from layerfold.support.clock import now_s
from layerfold.support.fair_room import Stock

if TYPE_CHECKING:
    from layerfold.aggregator.core import Aggregator


class Front:
    """The side of a server that has ports. This one has none, as in a simulation. See `server.py`."""

    def equip(self, scope: str, aggregator: "Aggregator") -> contextlib.AbstractContextManager[object]:
        """Gives a model what it needs to answer phones, for as long as it is served."""
        return contextlib.nullcontext()

    def hear_all(self, scope: str) -> Coroutine[None, None, None] | None:
        """The work of handing that model every upload that has reached any server's machine."""
        return None

    def is_crowded(self) -> bool:
        """Most new connections get no handshake, so a phone should finish on the one that it has."""
        return False

    def threads_are_behind(self) -> bool:
        return False

    def core_seconds(self) -> float:
        """That the process has used. In virtual time, computing takes none."""
        return 0.0

    def is_short_of_memory(self, scope: str) -> bool:
        """For that model's bodies."""
        return False

    def note_plan(self, scope: str, plan: memory.Plan) -> None:
        """Another model has changed that one's part of the memory."""

    def note_look(self, scope: str, aggregator: "Aggregator") -> None:
        """That model's aggregator has read it, as a member or a visitor."""

    def note_placed(self) -> None:
        """The table of placement, or the list of servers, may have changed."""


class Commons:
    """Enough for a lone model. `Host` adds the list of models and their placement."""

    def __init__(self, settings: AggregatorSettings) -> None:
        self.settings = settings
        self.served: dict[str, Aggregator] = {}
        """By scope."""
        self.front = Front()
        self.links = Links()
        self.memory = memory.Pot(self.servers)
        self.open_uploads = Stock(settings.max_open_uploads)
        self.tempo = Tempo(settings.commit_interval_s, settings.poll_s)
        self.closes = Queue()
        self.losses = Losses(2 * settings.fence_after_s)
        self.holders = Acquaintance()
        self.dozing_deeply = set[Tracker]()
        """The models that leave it to the first to notice an outage."""

    def servers(self) -> Iterable[Member]:
        """Every server joins the first model, and few join another."""
        state = first.tracker.state if (first := self.served.get(FIRST_SCOPE)) else None
        return state.view.members.values() if state else ()

    def known(self, name_or_id: str) -> str | None:
        """The scope of that model, if it is served."""
        return None

    def desk_of(self, name: str) -> Desk | None:
        return None if (scope := self.known(name)) is None else self.served[scope].desk

    def every_desk(self) -> list[Desk]:
        return [one.desk for one in self.served.values()]

    def urls(self, scope: str, maker: str, subject: str) -> tuple[str, ...]:
        """The addresses for a phone's turn."""
        return ()

    def note_dead(self, server: Member) -> None:
        """That process was running, and now its machine says that nothing listens at its address."""
        if state := self.served[FIRST_SCOPE].tracker.state:
            self.losses.note_dead(server, state.view.revision, now_s())
            self.take_over()

    def take_over(self) -> None:
        """From the servers that are lost, without waiting for any model's next poll."""
        for one in self.served.values():
            if one.has_one_to_fence:
                one.tracker.rouse(0.0)
                one.tracker.fresh.hasten()

    def note_read(self, scope: str, live: Snapshot) -> None:
        """That model has read these keys."""

"""Keeps a server's models in step with the table of placement, and mends the table where it leads."""

import contextlib
import logging
import math
from collections.abc import Mapping, Sequence

from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.placement import contacts, demand, plan, routes
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.reads import State
from layerfold.aggregator.state.view import View
from layerfold.errors import Unavailable
from layerfold.protocol import records, tickets
from layerfold.protocol.messages import MOST_SERVERS
from layerfold.protocol.names import FIRST_SCOPE
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.storage import transactions
from layerfold.support import logs
from layerfold.support.clock import now_s
from layerfold.trust.seal import SealKey

logger = logging.getLogger(__name__)

_SETTLING_IN_POLLS = 20
"""Only a model that is short of servers moves sooner. Loads become known one by one, and troubles pass."""
_AWAY_IN_POLLS = 40
"""Standbys serve meanwhile. A server that came back to find its models gone would have to pass on the uploads
of every phone that it had invited."""
_SAMPLE_PHONES = 256
_PLANS_APART_IN_POLLS, _GLANCES_APART_IN_POLLS = 5, 6


class Steward:
    """The first model's leader writes the table, and every server reads it with that model's polls."""

    def __init__(self, served: Mapping[str, Aggregator], key: SealKey) -> None:
        self._served, self._key = served, key
        self._first = served[FIRST_SCOPE]
        self.name, self._poll_s = self._first.settings.name, self._first.settings.poll_s
        self._table = records.Placement()
        self._table_revision = 0
        self._servers: dict[str, records.Member] = {}
        self._roster_revision = -1
        self._gone: dict[str, tuple[str, float]] = {}
        """By name: the site of each server that has lately left, and when it did."""
        self._sizes: dict[str, tuple[int, dict[str, int]]] = {}
        self._troubled = set[str]()
        self._peaks = demand.Peaks()
        self._me: Incarnation | None = None
        self._joined_s = math.inf
        self._planned_s = -math.inf
        self._outdated_s = math.inf

    @property
    def servers(self) -> dict[str, records.Member]:
        """By name, this one included."""
        state = self._first.tracker.state
        if state and (revision := state.view.revision_of(records.ROSTER)) != self._roster_revision:
            view = state.view
            oldest_first = sorted(view.members, key=lambda one: view.revision_of(records.MEMBER + one))
            servers = contacts.vouched(map(view.members.__getitem__, oldest_first), self._key)
            gone = self._away | {name: (one.site, now_s()) for name, one in self._servers.items()}
            self._gone = {name: left for name, left in gone.items() if name not in servers}
            self._servers = servers
            self._roster_revision = revision
        return self._servers

    @property
    def _away(self) -> dict[str, tuple[str, float]]:
        """The servers that have lately left and keep their models, since they may only be restarting."""
        since_s = now_s() - _AWAY_IN_POLLS * self._poll_s
        return {name: left for name, left in self._gone.items() if left[1] > since_s}

    @property
    def is_placing(self) -> bool:
        return bool(self._table)

    @property
    def has_a_model_here(self) -> bool:
        """As a home or a standby."""
        return any(self.name in place.servers for place in self._table.values())

    def follow(self, table: records.Placement, read_at_revision: int) -> None:
        if read_at_revision >= self._table_revision:
            self._table, self._table_revision = table, read_at_revision
        for scope, aggregator in self._served.items():
            aggregator.residence.follow(self._table.get(scope))

    def aggregator(self, scope: str) -> Aggregator:
        """For a request that has waited, while its model may have gone."""
        if scope not in self._served:
            raise Refusal(Reason.UNAVAILABLE, "the model has just been deleted")
        return self._served[scope]

    def for_check_in(self, scope: str, phone: str) -> list[str]:
        """The servers to try, by name."""
        if (place := self.aggregator(scope).residence.place) is None:
            return [self.name]
        return self._in_order(routes.by_phone(place.homes, phone), place)

    def for_turn(self, scope: str, maker: str, subject: str) -> list[str]:
        """The same for a phone's downloads and upload. Empty if any server is as good as another."""
        aggregator = self.aggregator(scope)
        phone = tickets.phone_key(maker, subject)
        place, state = aggregator.residence.place, aggregator.tracker.state
        if not (state and state.book.settings.masking):
            return self.for_check_in(scope, phone) if place else []
        place = place or records.Place(tuple(sorted(self.servers)))
        homes = routes.by_maker(place.homes, maker, phone, self._maker_sizes(scope, state))
        return self._in_order(homes, place)

    def _in_order(self, homes: Sequence[str], place: records.Place) -> list[str]:
        """One that is slow would take long even to say that it cannot serve."""
        names = [*homes, *filter(None, [place.standby])]
        return sorted(names, key=self._troubled.__contains__) if self._troubled else names

    def _maker_sizes(self, scope: str, state: State) -> dict[str, int]:
        """Taken once a round, so that the borders between homes stand still. At first all are alike."""
        view, book = state
        number, sizes = self._sizes.get(scope, (0, {}))
        if number != book.number and book.counted >= _SAMPLE_PHONES:
            self._sizes[scope] = book.number, (sizes := {name: n for name, n in book.by_maker.items() if n})
        return dict.fromkeys(view.config.makers, 1) | sizes

    def urls(self, scope: str, maker: str, subject: str, is_crowded: bool = False) -> tuple[str, ...]:
        """For an invitation. The server that invites a phone takes it, so it can tell when it is full."""
        names = self.for_turn(scope, maker, subject)
        state = self._served[scope].tracker.state
        if not (names and state) or len(self.servers) < 2:
            return ()
        if is_crowded or not state.book.settings.masking:
            names = [self.name, *names]
        members = {one.name for one in state.view.members.values()}
        servers = self.servers
        members |= {place.standby} if (place := self._table.get(scope)) else set()
        urls = [servers[name].url for name in names if name in members and name in servers]
        if not all(urls[:1]):  # The next in line would get all of that server's phones.
            return ()
        return tuple(dict.fromkeys(filter(None, urls)))[:MOST_SERVERS]

    def homes(self, scope: str) -> tuple[str, ...]:
        """The homes' addresses, for a phone's next check-in. Empty unless a phone could reach each."""
        place = self._table.get(scope)
        servers = self.servers
        urls = (
            [one.url.rstrip("/") if (one := servers.get(name)) else "" for name in place.homes]
            if place
            else []
        )
        return tuple(urls) if all(urls) and len(urls) <= MOST_SERVERS else ()

    def glance(self, scope: str) -> None:
        """A phone has asked for that model. Whoever writes the table must soon know how many do."""
        tracker = self._served[scope].tracker
        if self._leading_view() and now_s() - tracker.read_at_s > _GLANCES_APART_IN_POLLS * self._poll_s:
            tracker.rhythm.read_with_the_others(now_s())
        self._first.tracker.rouse()

    def _leading_view(self) -> View | None:
        state = self._first.tracker.state
        me = self._first.me
        return state.view if state and me and state.view.leader == me.id else None

    async def step(self) -> None:
        """Call this after each poll of the first model."""
        if self._me is not self._first.me:
            self._me, self._joined_s = self._first.me, now_s()
        if state := self._first.tracker.state:
            self.follow(state.view.placement, state.view.revision)
            self._troubled = self.servers.keys() - self._sites(state.view).keys()
            self.stand_in()
        if (view := self._leading_view()) and (table := self._replanned(view)) is not None:
            assert self._first.me
            with contextlib.suppress(Unavailable):
                if revision := await self._first.tracker.ledger.write(
                    transactions.place(view, self._first.me.guard, table)
                ):
                    logs.event(logger, "placed", pairs=sum(len(one.servers) for one in table.values()))
                    self.follow(table, revision)

    def stand_in(self) -> None:
        """For the models whose homes are all gone, dead or in trouble, where this server is the standby."""
        if (state := self._first.tracker.state) and not self._are_returning:
            view = state.view
            alive = view.members.keys() - self._first.server.losses.among(view, now_s())
            able = self._sites(view).keys() & {view.members[one].name for one in alive}
            for scope, place in self._table.items():
                if scope in self._served and able.isdisjoint(place.homes):
                    self._served[scope].residence.note_homes_failed(now_s())

    @property
    def _are_returning(self) -> bool:
        """After a power cut the servers come back one by one, and the first should not take every model."""
        return now_s() - self._joined_s < _SETTLING_IN_POLLS * self._poll_s

    def _replanned(self, view: View) -> records.Placement | None:
        """None if the table should stay."""
        at_s = now_s()
        settling_s = _SETTLING_IN_POLLS * self._poll_s
        placed = [set(self._table[one].servers) if one in self._table else set() for one in self._served]
        awaited = {name: site for name, (site, _) in self._away.items() if any(name in one for one in placed)}
        sites = self._sites(view) | awaited
        if is_stranded := any(names.isdisjoint(self.servers) for names in placed if names):
            sites = self._sites(view)
        departing = {view.members[one].name for one, beat in view.beats.items() if beat.is_departing}
        staying = {name: site for name, site in sites.items() if name not in departing}
        is_handing_over = bool(staying) and any(names & departing for names in placed)
        sites = staying or sites
        is_short = any(len(names) < min(2, len(self.servers.keys() - departing)) for names in placed)
        is_urgent = is_short or is_handing_over or (is_stranded and not self._are_returning)
        if not is_urgent and at_s - self._planned_s < _PLANS_APART_IN_POLLS * self._poll_s:
            return None
        loads = {scope: demand.load_of(one.tracker.state) for scope, one in self._served.items()}
        table = plan.place(sites, self._peaks.after(loads, at_s), self._table)
        self._planned_s = at_s
        self._outdated_s = math.inf if table == self._table else min(self._outdated_s, at_s)
        return table if at_s - self._outdated_s >= (0.0 if is_urgent else settling_s) else None

    def _sites(self, view: View) -> dict[str, str]:
        """Of the servers to use. If most are in trouble the cause is not theirs, and no move can help."""
        sites = {name: one.site for name, one in self.servers.items()}
        troubled = {view.members[one].name for one, beat in view.beats.items() if beat.trouble}
        well = {name: site for name, site in sites.items() if name not in troubled}
        return well if len(well) >= 2 and 2 * len(well) > len(sites) else sites

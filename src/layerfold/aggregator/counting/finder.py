"""Finds what became of a phone in the open round, from its claim and the commits of the claim's holder."""

import functools
from collections.abc import Sequence
from typing import Any, NamedTuple

import msgspec

from layerfold.aggregator.state.reads import Fresh, State
from layerfold.aggregator.state.view import round_in
from layerfold.protocol import receipt_table, records
from layerfold.protocol.messages import Receipt
from layerfold.protocol.receipt_table import Table
from layerfold.storage.interfaces import Entry, Ledger, Snapshot
from layerfold.support.sharing import SharedRead
from layerfold.support.tasks import each

_CLAIMS_A_READ = 120
_HOLDERS_A_READ = 16
_COMMITS_A_HOLDER = 2
_CLAIM: Any = tuple[str, int] | str
"""The holder and its first commit that may list the phone. Format 2 had only the holder."""


class Fate(NamedTuple):
    receipt: Receipt | None = None
    holder: str | None = None
    """Without a receipt, the incarnation that may yet commit the phone. None means that none can."""
    claim_revision: int = 0


def _place(claim: Entry) -> tuple[str, int]:
    found = msgspec.json.decode(claim.value, type=_CLAIM)
    return (found, 1) if isinstance(found, str) else found


def fate_in(state: State, phone: str) -> Fate | None:
    """If the state is fresh, and its read settles the matter. That saves a search its two calls."""
    view, book = state
    key = view.round.claim_key(phone)
    if not isinstance(state, Fresh):
        return None
    if key in view.absent:
        return Fate()
    if not ((claim := view.claims.get(key)) and state.booked()):
        return None
    if receipt := book.receipts.get(phone):
        return Fate(receipt)
    holder, _ = _place(claim)
    return Fate(holder=holder if holder in view.members else None, claim_revision=claim.revision)


def _is_all_booked(state: State, holder: str, claim_revision: int) -> bool:
    """The holder was fenced between its claim and this view, so the book has every commit of its."""
    view = state.view
    return view.is_booked and claim_revision <= view.revision and holder not in view.members


class _Published(Exception):
    """The round's claims and commits may be gone."""


class Finder:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._asked: dict[int, tuple[State, set[str]]] = {}
        self._shared = SharedRead(self._find_asked, 0.0)

    async def find(self, state: State, phone: str) -> Fate | None:
        """As of a moment after this call and after `state`. None if its round has been published by then."""
        number = state.book.number
        self._asked.setdefault(number, (state, set()))[1].add(phone)
        return (await self._shared()).get((number, phone))

    async def _find_asked(self) -> dict[tuple[int, str], Fate]:
        """All who asked during one search share the next, however many they are."""
        asked, self._asked = self._asked, {}
        fates = dict[tuple[int, str], Fate]()
        for number, (state, wanted) in asked.items():
            phones = sorted(wanted)
            batches = [phones[at : at + _CLAIMS_A_READ] for at in range(0, len(phones), _CLAIMS_A_READ)]
            try:
                for found in await each(batches, functools.partial(self._search, state)):
                    fates |= {(number, phone): fate for phone, fate in found.items()}
            except _Published:
                continue
        return fates

    async def _read(self, state: State, keys: Sequence[str]) -> Snapshot:
        seen = await self._ledger.read(*keys, records.ROUND)
        if round_in(seen).number != state.book.number:
            raise _Published
        return seen

    async def _search(self, state: State, phones: Sequence[str]) -> dict[str, Fate]:
        book, keys = state.book, {phone: state.view.round.claim_key(phone) for phone in phones}
        claims = await self._read(state, list(keys.values()))
        fates = {phone: Fate(claim_revision=claims.revision_of(key)) for phone, key in keys.items()}
        places: dict[str, tuple[str, int]] = {}
        for phone in (phone for phone in phones if keys[phone] in claims.entries):
            holder, first = _place(claims.entries[keys[phone]])
            if receipt := book.receipts.get(phone):
                fates[phone] = Fate(receipt)
            elif not _is_all_booked(state, holder, claims.revision_of(keys[phone])):
                places[phone] = holder, max(first, book.sequences[holder] + 1)
        while places:
            some = sorted(set(places.values()))[:_HOLDERS_A_READ]
            seen, tables = await self._commits(state, some)
            for phone, (holder, first) in [item for item in places.items() if item[1] in some]:
                del places[phone]
                if phone in tables:
                    fates[phone] = Fate(tables[phone].find(phone))
                elif (seen.decoded(records.SEQUENCE + holder, int) or 0) >= first + _COMMITS_A_HOLDER:
                    places[phone] = holder, first + _COMMITS_A_HOLDER
                elif records.MEMBER + holder in seen.entries:
                    fates[phone] = fates[phone]._replace(holder=holder)
        return fates

    async def _commits(
        self, state: State, places: Sequence[tuple[str, int]]
    ) -> tuple[Snapshot, dict[str, Table]]:
        """At one point, so a holder that is fenced in this snapshot has no commit beyond its sequence."""
        commits = {
            records.commit_key(state.book.number, holder, first + later)
            for holder, first in places
            for later in range(_COMMITS_A_HOLDER)
        }
        holders = {prefix + holder for holder, _ in places for prefix in (records.MEMBER, records.SEQUENCE)}
        seen = await self._read(state, sorted(holders | commits))
        listed = (receipt_table.decode(seen.entries[key].value) for key in commits & seen.entries.keys())
        return seen, {phone: table for table in listed for phone in table.phones}

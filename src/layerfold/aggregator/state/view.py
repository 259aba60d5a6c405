"""The ledger's live keys at one revision, decoded."""

import functools
from collections.abc import Callable
from typing import Any, TypeVar

from msgspec import json, msgpack

from layerfold.aggregator.state import digest
from layerfold.aggregator.state.others import Others
from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.protocol.channels import Channel, Channels
from layerfold.protocol.shipping import Shipping
from layerfold.storage.interfaces import Entry, Snapshot, Span, under

T = TypeVar("T")

_OF_EACH = sorted((records.BEAT, records.MEMBER, records.SEQUENCE, records.TRAFFIC))
SHARED_KEYS = [
    Span(start, end)
    for start, end in zip(
        [records.LIVE, *(under(prefix).end for prefix in _OF_EACH)],
        [*_OF_EACH, under(records.LIVE).end],
        strict=True,
    )
]
"""The live keys, but for those of which each incarnation has one."""


def keys_of(incarnation: str) -> list[str]:
    return [prefix + incarnation for prefix in _OF_EACH]


def round_in(snapshot: Snapshot) -> records.Round:
    """A model can be deleted at any moment."""
    if records.ROUND not in snapshot.entries:
        raise Unavailable(records.NO_MODEL)
    return records.decode_round(snapshot.entries[records.ROUND].value)


def _round(value: bytes, type: object) -> records.Round:
    return records.decode_round(value)


class _Records:
    """Decodes a snapshot's records, but for those that an earlier view had with the same bytes."""

    def __init__(self, snapshot: Snapshot, earlier: "_Records | None") -> None:
        self._entries = snapshot.entries
        self._earlier = earlier._decoded if earlier else {}
        self._decoded: dict[str, tuple[bytes, Any]] = {}

    def get(self, key: str, kind: type[T], decode: Callable[..., T] = json.decode) -> T | None:
        return self.required(key, kind, decode) if key in self._entries else None

    def required(self, key: str, kind: type[T], decode: Callable[..., T] = json.decode) -> T:
        value, known = self._entries[key].value, self._earlier.get(key)
        record: T = known[1] if known and known[0] == value else decode(value, type=kind)
        self._decoded[key] = value, record
        return record

    def under(self, prefix: str, kind: type[T]) -> dict[str, T]:
        """By the rest of each key."""
        return {
            key[len(prefix) :]: self.required(key, kind) for key in self._entries if key.startswith(prefix)
        }


class View:
    def __init__(self, snapshot: Snapshot, is_whole: bool = True, earlier: "View | None" = None) -> None:
        """It shares the records that have not changed with `earlier`, so none may be changed in place."""
        self._records: _Records = _Records(snapshot, earlier._records if earlier else None)
        found = self._records
        self.is_whole = is_whole
        """If not, it has only the reader's keys, the bookkeepers' beats and the sequences of the fenced."""
        self.is_booked = False
        """The reader's book has every commit in this view. Only a bookkeeper's can: see `State.booked`."""
        self.others = Others()
        self.absent: frozenset[str | Span] = frozenset()
        """What was asked for with this view and not found, such as the claims of phones that check in."""
        self.claims: dict[str, Entry] = {}
        """The claims that were asked for with this view and found, by key."""
        self.revision = snapshot.revision
        self.revision_of = snapshot.revision_of
        self.round = found.get(records.ROUND, records.Round, _round) or round_in(snapshot)
        self.model = self.round.base.model
        self.config = found.required(records.CONFIG, records.Config)
        self.is_public = self.config.is_public
        """Also if only the reader is: it answers requests before it has joined and written that down."""
        self.secrets = found.required(records.SECRETS, records.Secrets)
        self.storage = found.required(records.STORAGE, records.StorageMap)
        self.epoch = snapshot.revision_of(records.STORAGE)
        self.shipping = found.get(records.RELEASE, Shipping) or Shipping()
        self.channels: Channels = found.get(records.CHANNELS, dict[str, Channel]) or {}
        self.release = self.shipping.general
        self.members = found.under(records.MEMBER, records.Member)
        self.beats = found.under(records.BEAT, records.Beat)
        self.traffic = found.under(records.TRAFFIC, records.Traffic)
        """A member has none until its second beat."""
        self.sequences = found.under(records.SEQUENCE, int)
        self.awaits_resends = any(
            beat.awaits_resends and beat.round == self.round.number for beat in self.beats.values()
        )
        told = found.get(records.DIGEST, digest.Digest, msgpack.decode)
        self.digest = told if told and told.round == self.round.number else None
        if self.digest and not is_whole:
            self.awaits_resends |= self.digest.awaits_resends
        self.seal = found.get(records.SEAL, str)
        self.terms = found.get(records.DRAWN, str)
        self.has_terms = (self.terms or "").startswith(f"v{self.round.number}-")
        clock = found.get(records.CLOCK, records.Clock)
        self._clock = (
            clock if clock and clock.round == self.round.number else records.Clock(self.round.number, 0.0)
        )
        plan, now = found.get(records.PLAN, records.Plan), self.revision_of(records.ROSTER)
        is_current = plan and (plan.round, plan.roster_revision) == (self.round.number, now)
        self.reducers = self.round.reducers or (plan.reducers if plan and is_current else ())
        """Before the seal they are only a plan, and there are none until the close is near."""
        self.is_ended = self.config.ended_round == self.round.number
        self.is_hurried = self.config.hurried_round == self.round.number
        asked = self.config.comparison
        self.comparison = asked if asked and asked.round == self.round.number else None
        overdue = found.get(records.OVERDUE, records.Overdue)
        self.overdue = overdue if overdue and overdue.round == self.round.number else None
        leader = found.get(records.LEADER, str)
        self.leader = leader if leader in self.members else None

    def keep_newer_clock(self, earlier: "View") -> None:
        if earlier._clock.round == self._clock.round and earlier._clock.read_at > self._clock.read_at:
            self._clock = earlier._clock

    @property
    def round_age_s(self) -> float:
        return self._clock.age_s

    @property
    def served_s(self) -> float:
        return max(self._clock.age_s, self._clock.served_s)

    @property
    def due_at_s(self) -> float | None:
        return self._clock.due_at_s

    @property
    def placement(self) -> records.Placement:
        return self._records.get(records.PLACEMENT, records.Placement) or {}

    @functools.cached_property
    def seniors(self) -> list[str]:
        """The leader, and then the other members, oldest first. The first few are the bookkeepers."""
        return sorted(
            self.members, key=lambda one: (one != self.leader, self.revision_of(records.MEMBER + one))
        )

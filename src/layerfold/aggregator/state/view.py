"""The ledger's live keys at one revision, decoded."""

import functools

from msgspec import json

from layerfold.aggregator.state import digest
from layerfold.aggregator.state.others import Others
from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.protocol.channels import Channel, Channels
from layerfold.protocol.shipping import Shipping
from layerfold.storage.interfaces import Entry, Snapshot, Span, under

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


class View:
    def __init__(self, snapshot: Snapshot, is_whole: bool = True) -> None:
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
        self.round = round_in(snapshot)
        self.model = self.round.base.model
        self.config = snapshot.required(records.CONFIG, records.Config)
        self.is_public = self.config.is_public
        """Also if only the reader is: it answers requests before it has joined and written that down."""
        self.secrets = snapshot.required(records.SECRETS, records.Secrets)
        self.storage = snapshot.required(records.STORAGE, records.StorageMap)
        self.epoch = snapshot.revision_of(records.STORAGE)
        self.shipping = snapshot.decoded(records.RELEASE, Shipping) or Shipping()
        self.channels: Channels = snapshot.decoded(records.CHANNELS, dict[str, Channel]) or {}
        self.release = self.shipping.general
        self.members = snapshot.decoded_under(records.MEMBER, records.Member)
        self.beats = snapshot.decoded_under(records.BEAT, records.Beat)
        self.traffic = snapshot.decoded_under(records.TRAFFIC, records.Traffic)
        """A member has none until its second beat."""
        self.sequences = snapshot.decoded_under(records.SEQUENCE, int)
        self.awaits_resends = any(
            beat.awaits_resends and beat.round == self.round.number for beat in self.beats.values()
        )
        told = digest.decoded(snapshot, records.DIGEST, digest.Digest)
        self.digest = told if told and told.round == self.round.number else None
        if self.digest and not is_whole:
            self.awaits_resends |= self.digest.awaits_resends
        self._placement = snapshot.entries.get(records.PLACEMENT)
        self.seal = snapshot.decoded(records.SEAL, str)
        self.terms = snapshot.decoded(records.DRAWN, str)
        self.has_terms = (self.terms or "").startswith(f"v{self.round.number}-")
        clock = snapshot.decoded(records.CLOCK, records.Clock)
        self._clock = (
            clock if clock and clock.round == self.round.number else records.Clock(self.round.number, 0.0)
        )
        plan, now = snapshot.decoded(records.PLAN, records.Plan), self.revision_of(records.ROSTER)
        is_current = plan and (plan.round, plan.roster_revision) == (self.round.number, now)
        self.reducers = self.round.reducers or (plan.reducers if plan and is_current else ())
        """Before the seal they are only a plan, and there are none until the close is near."""
        self.is_ended = self.config.ended_round == self.round.number
        self.is_hurried = self.config.hurried_round == self.round.number
        asked = self.config.comparison
        self.comparison = asked if asked and asked.round == self.round.number else None
        overdue = snapshot.decoded(records.OVERDUE, records.Overdue)
        self.overdue = overdue if overdue and overdue.round == self.round.number else None
        leader = snapshot.decoded(records.LEADER, str)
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
        return json.decode(self._placement.value, type=records.Placement) if self._placement else {}

    @functools.cached_property
    def seniors(self) -> list[str]:
        """The leader, and then the other members, oldest first. The first few are the bookkeepers."""
        return sorted(
            self.members, key=lambda one: (one != self.leader, self.revision_of(records.MEMBER + one))
        )

"""What the leader writes so that the other aggregators need read neither beats nor commits.

A few *bookkeepers* read every beat and every commit. Were all to do so, the ledger's load would grow with the
square of their number. Everything here is true of some earlier moment, so a late copy is only out of date.
"""

from typing import TypeVar

import msgspec
from msgspec import Struct

from layerfold.aggregator.state.others import Others
from layerfold.learning.rates import Rule
from layerfold.storage.interfaces import Snapshot

T = TypeVar("T")


class Counts(Struct):
    """Of a round's committed updates."""

    by_layer: list[int]
    weights: list[int]
    phones: int = 0
    by_maker: dict[str, int] = {}
    by_reach: dict[int, int] = {}
    toward_quorum: list[int] = []
    """By layer, if not all of its phones can count for Q."""
    unfilled: dict[str, dict[int, int]] = {}
    """By maker and layer: how many more phones its buckets need, or they will be dropped."""


class Digest(Struct, frozen=True):
    """Every aggregator polls this, so its size must not grow with their number."""

    round: int
    revision: int
    """It holds the beats as they were at this revision of the ledger."""
    counts: Counts
    pooled: Others
    """Of every process."""
    gone: dict[str, int] = {}
    """Process/maker -> its invitations, of processes that no longer beat, or in a small cluster of all."""
    awaits_resends: bool = False


class Seated(Struct, frozen=True):
    """Who had committed how many of each maker's phones, which only a request for seats needs."""

    round: int = 0
    revision: int = 0
    members: frozenset[str] = frozenset()
    """Those who could still commit then."""
    by_maker: dict[str, dict[str, int]] = {}
    """Maker -> incarnation -> phones."""


class Final(Struct, frozen=True):
    """What reducers need of a sealed round's receipts. Every bookkeeper works out the same."""

    round: int
    counts: Counts
    rules: list[Rule]
    noise_id: str


def encode(record: Digest | Seated | Final) -> bytes:
    """Not as JSON, which has no infinity for a rule's bound."""
    return msgspec.msgpack.encode(record)


def decoded(snapshot: Snapshot, key: str, kind: type[T]) -> T | None:
    entry = snapshot.entries.get(key)
    return msgspec.msgpack.decode(entry.value, type=kind) if entry else None

"""Which phones are opened together. It follows from a sealed round's receipts alone, in any order.

Aggregators fold before they know the plan, so a bucket is made of whole *cells*: sums that were kept apart.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Literal, NamedTuple

import msgspec
from blake3 import blake3
from msgspec import Struct

from layerfold.errors import LayerfoldError
from layerfold.masks.envelope import NOISE
from layerfold.masks.terms import Round, Terms

Flaw = Literal["too_small", "too_large", "lopsided", "no_noise"]


class Member(NamedTuple):
    phone: str
    mark: bytes
    weight: int


class Cell(NamedTuple):
    """One sum of one maker's phones on one slot. `name` is any that tells it from the others."""

    slot: int
    maker: str
    name: str
    members: Sequence[Member]


class Roll(Struct, frozen=True, array_like=True):
    """A bucket, as holders see it."""

    maker: str
    phones: tuple[str, ...]
    marks: bytes
    """Of those phones' envelopes, joined."""


class Bucket(NamedTuple):
    maker: str
    cells: tuple[str, ...]
    members: tuple[Member, ...]
    flaw: Flaw | None
    """With one it is counted, and no holder is asked for it."""

    @property
    def weights(self) -> list[int]:
        return _weights(self.members)

    def roll(self) -> Roll:
        phones, marks, _ = zip(*self.members, strict=True)
        return Roll(self.maker, phones, b"".join(marks))


def _weights(members: Iterable[Member]) -> list[int]:
    return [weight for phone, _, weight in members if phone != NOISE]


def flaw_of(terms: Terms, slot: int, members: Sequence[Member]) -> Flaw | None:
    """Holders apply this too."""
    weights = _weights(members)
    if len(weights) < terms.least_phones:
        return "too_small"
    if slot >= 0 and len(members) > terms.most_phones:
        return "too_large"
    if 3 * max(weights) > sum(weights):
        return "lopsided"
    return "no_noise" if terms.budget and len(weights) == len(members) else None


def cell_phones(terms: Terms, maker: str, layer: int) -> int:
    """An aggregator begins a new cell when one has this many."""
    return terms.makers[maker][layer].phones


def digest_of_rolls(slot: int, rolls: Sequence[Roll]) -> bytes:
    """The operator writes the names. Were they only joined, one could hide a second bucket in itself."""
    return blake3(msgspec.msgpack.encode(["layerfold buckets 1", slot, rolls])).digest()


def digest_of_slots(digests: dict[int, bytes]) -> bytes:
    """What holders vote for."""
    return blake3(msgspec.msgpack.encode(["layerfold plan 1", sorted(digests.items())])).digest()


class Plan:
    """Give it every counted cell, also those whose sums are lost: after a vote, no other plan opens."""

    def __init__(self, round: Round, cells: Iterable[Cell]) -> None:
        groups: dict[tuple[int, str], list[Cell]] = defaultdict(list)
        for cell in cells:
            groups[cell.slot, cell.maker].append(cell)
        self.buckets: dict[int, list[Bucket]] = {}
        for (slot, _), own in sorted(groups.items()):
            self.buckets.setdefault(slot, []).extend(_buckets(round.terms, own))
        self.digests = {slot: digest_of_rolls(slot, self.rolls(slot)) for slot in self.buckets}
        self.digest = digest_of_slots(self.digests)

    def rolls(self, slot: int) -> list[Roll]:
        """Of the buckets without a flaw, in order."""
        return [bucket.roll() for bucket in self.buckets[slot] if not bucket.flaw]


def _buckets(terms: Terms, cells: list[Cell]) -> list[Bucket]:
    slot, maker = cells[0].slot, cells[0].maker
    phones = [member.phone for cell in cells for member in cell.members]
    if len(set(phones)) < len(phones) or len({cell.name for cell in cells}) < len(cells):
        raise LayerfoldError(f"a phone or a cell of {maker} is listed twice for slot {slot}")

    def joined(parts: Sequence[Cell] | Sequence[Bucket], names: Iterable[str]) -> Bucket:
        members = tuple(sorted(member for part in parts for member in part.members))
        return Bucket(maker, tuple(sorted(names)), members, flaw_of(terms, slot, members))

    # Scores have no step to suit, and a maker adds its noise once.
    room = len(phones) if slot < 0 or terms.budget else cell_phones(terms, maker, slot)
    buckets = [joined(each, (cell.name for cell in each)) for each in _packed(cells, room)]
    for flawed in sorted((each for each in buckets if each.flaw), key=_by_size):
        if flawed not in buckets:
            continue
        # Into the smallest that it leaves no worse. A step has room for some phones more than its plan.
        most = min(terms.most_phones, room + 2 * terms.least_phones) - len(flawed.members)
        for other in sorted((each for each in buckets if each is not flawed), key=_by_size):
            if len(other.members) > most:
                break
            both = joined([flawed, other], flawed.cells + other.cells)
            if other.flaw or not both.flaw:
                buckets = [both, *(each for each in buckets if each is not flawed and each is not other)]
                break
    return sorted(buckets, key=lambda bucket: bucket.cells)


def _by_size(bucket: Bucket) -> tuple[int, tuple[str, ...]]:
    return len(bucket.members), bucket.cells


def _packed(cells: list[Cell], room: int) -> list[list[Cell]]:
    """The largest cell first, each into the emptiest bucket, so that none is left with only a few phones."""
    cells = sorted((cell for cell in cells if cell.members), key=lambda cell: (-len(cell.members), cell.name))
    count = -(-sum(len(cell.members) for cell in cells) // max(1, room))
    bins: list[list[Cell]] = [[] for _ in range(count)]
    sizes = [0] * count
    for cell in cells:
        emptiest = sizes.index(min(sizes))
        if sizes[emptiest] and sizes[emptiest] + len(cell.members) > room:
            emptiest = len(bins)
            bins.append([])
            sizes.append(0)
        bins[emptiest].append(cell)
        sizes[emptiest] += len(cell.members)
    return [each for each in bins if each]

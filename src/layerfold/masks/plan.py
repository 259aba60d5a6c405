"""Which phones are opened together. It follows from a sealed round's receipts alone, in any order.

Aggregators fold before they know the plan, so a bucket is made of whole *cells*: sums that were kept apart.
"""

import heapq
import itertools
import operator
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Literal, NamedTuple

import msgspec
from blake3 import blake3
from msgspec import Struct

from layerfold.errors import LayerfoldError
from layerfold.masks.committee import Thresholds
from layerfold.masks.envelope import MARK_BYTES, NOISE, Drawer, places_of_noise
from layerfold.masks.terms import Round, Terms

_EVEN_PHONES = 3
"""Under terms of format 1, a bucket must weigh so many times its heaviest phone."""
Flaw = Literal["too_small", "too_large", "lopsided", "no_noise", "no_key"]
_SCORE_BUCKETS = 4
"""At most, for one kind of report. A phone can falsify only its own, which then differs from the others."""
SET_ASIDE = -1
"""The side of the cells whose key the holders have dropped."""


class Member(NamedTuple):
    phone: str
    mark: bytes
    weight: int
    uses_kit: bool = False


_PHONE, _MARK, _WEIGHT = map(operator.itemgetter, range(3))


class Cell(NamedTuple):
    """One sum of one maker's phones on one slot, all with a kit or all without. `name` tells it apart."""

    slot: int
    maker: str
    name: str
    members: Sequence[Member]
    side: int = 0
    """Cells of two sides never share a bucket. A maker's noise is on side 0."""

    @property
    def crowd(self) -> tuple[int, str, bool]:
        """Holders add only phones that have this in common."""
        return self.slot, self.maker, any(one.uses_kit for one in self.members[:1])


class Roll(Struct, frozen=True, array_like=True):
    """A bucket, as holders see it."""

    maker: str
    phones: tuple[str, ...]
    marks: bytes
    """Of those phones' envelopes, joined."""


class Bucket(NamedTuple):
    roll: Roll
    cells: tuple[str, ...]
    weights: tuple[int, ...]
    """Of its phones, without its maker's noise."""
    flaw: Flaw | None
    """With one it is counted, and no holder is asked for it."""
    strand: int = 0
    """Under a budget: which of its maker's draws of noise it has."""
    stand_ins: tuple[str, ...] = ()
    """The holders whose draws it has in place of that one."""

    @property
    def maker(self) -> str:
        return self.roll.maker

    @property
    def size(self) -> int:
        return len(self.roll.phones)

    @property
    def drawers(self) -> list[Drawer]:
        """Under a budget, and unless it has a flaw."""
        return [Drawer(self.maker, stand_in) for stand_in in self.stand_ins or ("",)]

    @property
    def mark(self) -> bytes:
        """Its first phone's, which tells it from its slot's other buckets."""
        return self.roll.marks[:MARK_BYTES]


def _without(places: Sequence[int], weights: Sequence[int]) -> Sequence[int]:
    if not places:
        return weights
    kept = list(weights)
    for place in reversed(places):
        del kept[place]
    return kept


def _is_covered(terms: Terms, noises: Collection[str]) -> bool:
    """By its maker's noise, or by that of as many holders as could read any update. One of them is honest."""
    return NOISE in noises or len(noises) >= Thresholds.of(len(terms.holders)).shares


def flaw_of(terms: Terms, slot: int, phones: Sequence[str], weights: Sequence[int]) -> Flaw | None:
    """Holders apply this too."""
    places = places_of_noise(phones)
    noises = {phones[at] for at in places}
    weights = _without(places, weights)
    if not weights and tuple(phones) == (NOISE,):
        return None
    if len(weights) < terms.least_phones:
        return "too_small"
    if slot >= 0 and len(phones) > terms.most_phones:
        return "too_large"
    if terms.format == 1 and _EVEN_PHONES * max(weights) > sum(weights):
        return "lopsided"
    return "no_noise" if terms.budget and not _is_covered(terms, noises) else None


def cell_phones(terms: Terms, maker: str, layer: int) -> int:
    """An aggregator begins a new cell when one has this many. A full one can still take in one too small."""
    return terms.makers[maker][layer].phones or max(1, terms.most_phones - terms.least_phones)


def digest_of_rolls(slot: int, rolls: Sequence[Roll]) -> bytes:
    """The operator writes the names. Were they only joined, one could hide a second bucket in itself."""
    return blake3(msgspec.msgpack.encode(["layerfold buckets 1", slot, rolls])).digest()


def digest_of_slots(digests: dict[int, bytes]) -> bytes:
    """What holders vote for."""
    return blake3(msgspec.msgpack.encode(["layerfold plan 1", sorted(digests.items())])).digest()


class Plan:
    """Give it every counted cell, also those whose sums are lost: after a vote, no other plan opens."""

    def __init__(
        self, round: Round, cells: Iterable[Cell], noises: Mapping[str, Sequence[bytes]] = {}
    ) -> None:
        """Under a budget, `noises` has the marks of the draws, by their drawer's name and their strand.

        A maker has either its own holder's or stand-ins'.
        """
        stand_ins: dict[str, dict[str, bytes]] = defaultdict(dict)
        for name, marks in sorted(noises.items()):
            if (drawer := Drawer.named(name)).stand_in:
                stand_ins[drawer.maker][drawer.stand_in] = marks[0]
        own_noise = [name for name in noises if not Drawer.named(name).stand_in]
        groups: dict[tuple[int, str, bool, int], list[Cell]] = defaultdict(list)
        groups.update({key: [] for key in itertools.product(round.noised_slots, own_noise, [False], [0])})
        for cell in cells:
            groups[*cell.crowd, cell.side].append(cell)
        self.buckets: dict[int, list[Bucket]] = {}
        for (slot, maker, _, side), own in sorted(groups.items()):
            cover = ((), {}) if side else (noises.get(maker, ()), stand_ins[maker])
            made = _buckets(round.terms, slot, maker, own, *cover)
            made = [one._replace(flaw="no_key") for one in made] if side == SET_ASIDE else made
            self.buckets.setdefault(slot, []).extend(made)
        self.digests = {slot: digest_of_rolls(slot, self.rolls(slot)) for slot in self.buckets}
        self.digest = digest_of_slots(self.digests)

    def rolls(self, slot: int) -> list[Roll]:
        """Of the buckets without a flaw, in order."""
        return [bucket.roll for bucket in self.buckets[slot] if not bucket.flaw]


def _buckets(
    terms: Terms,
    slot: int,
    maker: str,
    cells: list[Cell],
    noises: Sequence[bytes],
    stand_ins: Mapping[str, bytes],
) -> list[Bucket]:
    phones = [member.phone for cell in cells for member in cell.members]
    if len(set(phones)) < len(phones) or len({cell.name for cell in cells}) < len(cells):
        raise LayerfoldError(f"a phone or a cell of {maker} is listed twice for slot {slot}")

    if slot < 0 and terms.is_even:
        members = sorted((member for cell in cells for member in cell.members), key=_MARK)
        least = 2 if len(members) >= 2 * terms.least_phones else 1
        count = min(max(least, len(members) // (terms.least_phones + 1)), _SCORE_BUCKETS)
        cells = [Cell(slot, maker, str(at), members[at::count]) for at in range(count)]
    members_of = {cell.name: cell.members for cell in cells}

    def joined(names: Iterable[str], *more: Member) -> Bucket:
        names = tuple(sorted(names))
        members = sorted(itertools.chain(more, *map(members_of.__getitem__, names)), key=_PHONE)
        own, weights = tuple(map(_PHONE, members)), tuple(map(_WEIGHT, members))
        roll = Roll(maker, own, b"".join(map(_MARK, members)))
        of_phones = tuple(_without(places_of_noise(own), weights)) if more else weights
        return Bucket(roll, names, of_phones, flaw_of(terms, slot, own, weights))

    if stand_ins:  # Theirs is opened only with phones, since it stays in the weights once they step down.
        draws = [Member(Drawer(maker, name).in_a_bucket, mark, 0) for name, mark in stand_ins.items()]
        whole = joined(members_of, *draws)._replace(stand_ins=tuple(stand_ins))
        return [joined(members_of)._replace(flaw=whole.flaw) if whole.flaw else whole]
    if noises:
        draws = [Member(NOISE, mark, 0) for mark in (noises[:1] if slot < 0 else noises)]
        dealt = _dealt(cells, len(draws), terms.least_phones)
        found = []
        for strand, draw in enumerate(draws):
            names = [cell.name for cell in dealt[strand]] if strand < len(dealt) else []
            whole = joined(names, draw)._replace(strand=strand)
            # Without its phones the noise is still opened, as it takes back the last round's.
            alone = joined((), draw)._replace(strand=strand)
            found += [joined(names)._replace(flaw=whole.flaw), alone] if whole.flaw else [whole]
        return found
    if slot < 0 and terms.is_even:
        return [joined([cell.name]) for cell in cells if cell.members]
    room = len(phones) if slot < 0 or terms.budget else cell_phones(terms, maker, slot)
    made = (joined(cell.name for cell in each) for each in _packed(cells, room))
    buckets = {bucket.cells: bucket for bucket in made}
    for flawed in sorted((each for each in buckets.values() if each.flaw), key=_by_size):
        # Into the smallest that it leaves no worse.
        most = min(terms.most_phones, room + 2 * terms.least_phones) - flawed.size
        others = (each for each in buckets.values() if each is not flawed and each.size <= most)
        for other in sorted(others, key=_by_size) if flawed.cells in buckets else ():
            both = joined(flawed.cells + other.cells)
            if other.flaw or not both.flaw:
                del buckets[flawed.cells], buckets[other.cells]
                buckets[both.cells] = both
                break
    return [buckets[names] for names in sorted(buckets)]


def _by_size(bucket: Bucket) -> tuple[int, tuple[str, ...]]:
    return bucket.size, bucket.cells


def _dealt(cells: list[Cell], most_buckets: int, least_phones: int) -> list[list[Cell]]:
    """Into as many buckets as leave none too small. None passes their mean by as much as the largest cell."""
    cells = sorted(cells, key=lambda cell: (-len(cell.members), cell.name))
    phones = sum(len(cell.members) for cell in cells)
    for count in range(min(most_buckets, len(cells), phones // least_phones), 1, -1):
        bins: list[list[Cell]] = [[] for _ in range(count)]
        sizes = [(0, at) for at in range(count)]
        for cell in cells:
            size, emptiest = sizes[0]
            bins[emptiest].append(cell)
            heapq.heapreplace(sizes, (size + len(cell.members), emptiest))
        if sizes[0][0] >= least_phones:
            return bins
    return [cells]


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

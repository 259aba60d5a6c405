"""A sealed round's plan, what each cell must hold, and where its envelopes lie, from its commits alone."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

from layerfold.aggregator.masking import checks
from layerfold.aggregator.masking.vouching import MOST_KEYS, Signer
from layerfold.aggregator.state.commits import Commit
from layerfold.errors import Unavailable
from layerfold.masks.envelope import MARK_BYTES, Head
from layerfold.masks.plan import SET_ASIDE, Cell, Member, Plan
from layerfold.masks.terms import Round
from layerfold.protocol import records
from layerfold.protocol.messages import Receipt
from layerfold.protocol.receipt_table import Table

_STRIDE, _SLOT_BITS, _KIT = MARK_BYTES + 1, 4, 0x80
_LEAST_SORTED = 64
_SORTED_AGAIN_AT = 1.125
"""The plan sorts a bucket by name, which is quick if its cells are nearly sorted already."""

Crowd = tuple[int, str, bool]
"""The phones that may share a bucket: a layer, a maker, and whether they use a kit."""
_CellKey = tuple[int, str, int, int]
"""A slot, a maker, the cell's number, and the place of the key that vouched."""


class Roster(NamedTuple):
    plan: Plan
    commits: list[str]
    """Each one's owner and number, as they end the key of its envelopes."""
    places: dict[bytes, tuple[int, int]]
    """By mark: the commit's place in that list, and the row."""
    held: dict[int, dict[int, checks.Held]]
    """By layer and cell."""
    mixed: set[Signer]
    """The keys that vouched, of each maker that had several."""
    without: Callable[[Collection[Signer]], Plan]
    """The plan if holders have dropped some of those."""


def name_of_draw(drawer: str, strand: int) -> str:
    """The end of the ledger's keys for that draw of noise."""
    return f"{drawer}/{strand}" if strand else drawer


def mark_of(head: Head, key: int) -> bytes:
    """For a receipt: the envelope's mark, and then its report's bits, its key's place and a bit for a kit."""
    return head.mark + bytes([head.report | key << _SLOT_BITS | _KIT * head.uses_kit])


def has_scores(receipt: Receipt) -> bool:
    return bool(receipt.mark[MARK_BYTES] % (1 << _SLOT_BITS))


def _sided(round: Round, cells: Sequence[Cell], dropped: Collection[Signer]) -> Iterator[Cell]:
    """Each comes with its key's place for a side. Keys stay apart where that leaves none too few phones."""
    phones = defaultdict[tuple[int, str, bool], Counter[int]](Counter)
    for cell in cells:
        if (cell.maker, cell.side) not in dropped:
            phones[cell.crowd][cell.side] += len(cell.members)
    for cell in cells:
        joins_keys = cell.slot < 0 or round.terms.budget
        if (cell.maker, cell.side) in dropped:
            yield cell._replace(side=SET_ASIDE)
        elif joins_keys or min(phones[cell.crowd].values()) < round.terms.least_phones:
            yield cell._replace(side=0)
        else:
            yield cell


class Register:
    """Sorts a round's phones into their cells as its commits come, so that the seal leaves little to do."""

    def __init__(self, round: Round) -> None:
        self._round = round
        self._commits = 0
        self._places: dict[bytes, tuple[int, int]] = {}
        self._cells: dict[_CellKey, list[Member]] = {}
        self._sorted_at: dict[_CellKey, int] = {}
        """How many phones each cell had when it was last sorted by name."""
        self._held: dict[int, dict[int, checks.Held]] = {}

    def add(self, table: Table) -> Counter[Crowd]:
        """The book's next commit. Returns its phones on the layers."""
        crowds = Counter[Crowd]()
        for key, members in self._members(table).items():
            (cell := self._cells.setdefault(key, [])).extend(members)
            if len(cell) > _SORTED_AGAIN_AT * self._sorted_at.get(key, _LEAST_SORTED):
                cell.sort()
                self._sorted_at[key] = len(cell)
            crowds.update((key[0], key[1], one.uses_kit) for one in members if key[0] >= 0)
        self._add_checks(table)
        self._commits += 1
        return crowds

    def _members(self, table: Table) -> dict[_CellKey, list[Member]]:
        found = defaultdict[_CellKey, list[Member]](list)
        columns = table.cells["layer"].tolist(), table.sums.tolist(), table.cells["weight"].tolist()
        layers = zip(*columns, strict=True)
        for row, (name, count) in enumerate(zip(table.phones, table.rows["layers"].tolist(), strict=True)):
            maker, _, phone = name.partition("/")
            mark = table.marks[row * _STRIDE : row * _STRIDE + MARK_BYTES]
            bits = table.marks[row * _STRIDE + MARK_BYTES]
            self._places[mark] = self._commits, row
            key = (bits >> _SLOT_BITS) % MOST_KEYS
            member = Member(phone, mark, 1, bits >= _KIT)
            for slot in self._round.report_slots(bits % (1 << _SLOT_BITS)):
                found[slot, maker, bits >> _SLOT_BITS, key].append(member)
            for layer, cell, weight in itertools.islice(layers, count):
                if weight != member.weight:
                    member = Member(phone, mark, weight, member.uses_kit)
                found[layer, maker, cell, key].append(member)
        return found

    def _add_checks(self, table: Table) -> None:
        found = defaultdict[tuple[int, int], list[bytes]](list)
        for at, key in enumerate(zip(table.cells["layer"].tolist(), table.sums.tolist(), strict=True)):
            found[key].append(table.checks[at * checks.BYTES : (at + 1) * checks.BYTES])
        for (layer, cell), own in found.items():
            held = self._held.setdefault(layer, {})
            phones, check = held.get(cell, checks.Held())
            held[cell] = checks.Held(phones + len(own), checks.added([check, *own], self._round.terms.bits))

    def sealed(self, commits: Sequence[Commit], noises: Mapping[str, Sequence[bytes]] = {}) -> Roster:
        """Under a budget, `noises` has the marks of the draws, by their drawer's name and their strand."""
        if len(commits) != self._commits:
            raise Unavailable(f"{self._commits} of the round's {len(commits)} commits are sorted into cells")
        round = self._round
        draws = {name_of_draw(name, at): mark for name, own in noises.items() for at, mark in enumerate(own)}
        places = self._places | {mark: (place, 0) for place, mark in enumerate(draws.values(), len(commits))}
        listed = [
            Cell(slot, maker, str(cell), own, key) for (slot, maker, cell, key), own in self._cells.items()
        ]

        def without(dropped: Collection[Signer]) -> Plan:
            return Plan(round, _sided(round, listed, dropped), noises)

        signers = {(cell.maker, cell.side) for cell in listed}
        counts = Counter(maker for maker, _ in signers)
        mixed = {signer for signer in signers if counts[signer[0]] > 1}
        keys = [f"{commit.owner}/{commit.sequence}" for commit in commits]
        keys += [records.OF_HOLDER + name for name in draws]
        return Roster(without(()), keys, places, self._held, mixed, without)

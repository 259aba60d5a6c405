"""A sealed round's plan, what each cell must hold, and where its envelopes lie, from its commits alone."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

from layerfold.aggregator.masking import checks
from layerfold.aggregator.masking.vouching import MOST_KEYS, Signer
from layerfold.aggregator.state.commits import Commit
from layerfold.masks.envelope import MARK_BYTES, Head
from layerfold.masks.plan import SET_ASIDE, Cell, Member, Plan
from layerfold.masks.terms import Round
from layerfold.protocol import records
from layerfold.protocol.messages import Receipt
from layerfold.protocol.receipt_table import Table

_STRIDE, _SLOT_BITS, _KIT = MARK_BYTES + 1, 4, 0x80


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


def members(round: Round, table: Table) -> Iterator[tuple[tuple[int, str, int], Member]]:
    """Each with its slot, maker and cell."""
    layers = zip(
        table.cells["layer"].tolist(), table.sums.tolist(), table.cells["weight"].tolist(), strict=True
    )
    for row, (key, count) in enumerate(zip(table.phones, table.rows["layers"].tolist(), strict=True)):
        maker, _, phone = key.partition("/")
        mark, bits = _mark(table, row), table.marks[row * _STRIDE + MARK_BYTES]
        uses_kit = bits >= _KIT
        for layer, cell, weight in itertools.islice(layers, count):
            yield (layer, maker, cell), Member(phone, mark, weight, uses_kit)
        for slot in round.report_slots(bits % (1 << _SLOT_BITS)):
            yield (slot, maker, bits >> _SLOT_BITS), Member(phone, mark, 1, uses_kit)


def _mark(table: Table, row: int) -> bytes:
    return table.marks[row * _STRIDE : row * _STRIDE + MARK_BYTES]


def has_scores(receipt: Receipt) -> bool:
    return bool(receipt.mark[MARK_BYTES] % (1 << _SLOT_BITS))


def _held(commits: Sequence[Commit], bits: int) -> dict[int, dict[int, checks.Held]]:
    found, held = defaultdict[tuple[int, int], list[bytes]](list), dict[int, dict[int, checks.Held]]()
    for table in (commit.table for commit in commits):
        for at, key in enumerate(zip(table.cells["layer"].tolist(), table.sums.tolist(), strict=True)):
            found[key].append(table.checks[at * checks.BYTES : (at + 1) * checks.BYTES])
    for (layer, cell), own in found.items():
        held.setdefault(layer, {})[cell] = checks.Held(len(own), checks.added(own, bits))
    return held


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


def of(round: Round, commits: Sequence[Commit], noises: Mapping[str, Sequence[bytes]] = {}) -> Roster:
    """Under a budget, `noises` has the marks of the draws, by their drawer's name and their strand."""
    cells = defaultdict[tuple[tuple[int, str, int], int], list[Member]](list)
    places = dict[bytes, tuple[int, int]]()
    for place, (_, _, table) in enumerate(commits):
        places |= {_mark(table, row): (place, row) for row in range(len(table))}
        flags = table.marks[MARK_BYTES::_STRIDE]
        for cell, member in members(round, table):
            cells[cell, (flags[places[member.mark][1]] >> _SLOT_BITS) % MOST_KEYS].append(member)
    draws = {name_of_draw(name, at): mark for name, own in noises.items() for at, mark in enumerate(own)}
    places |= {mark: (place, 0) for place, mark in enumerate(draws.values(), len(commits))}
    listed = [Cell(slot, maker, str(cell), own, key) for ((slot, maker, cell), key), own in cells.items()]

    def without(dropped: Collection[Signer]) -> Plan:
        return Plan(round, _sided(round, listed, dropped), noises)

    signers = {(cell.maker, cell.side) for cell in listed}
    counts = Counter(maker for maker, _ in signers)
    mixed = {signer for signer in signers if counts[signer[0]] > 1}
    keys = [f"{commit.owner}/{commit.sequence}" for commit in commits]
    keys += [records.OF_HOLDER + name for name in draws]
    return Roster(without(()), keys, places, _held(commits, round.terms.bits), mixed, without)

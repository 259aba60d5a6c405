"""A sealed round's plan, and where its envelopes lie. Both follow from its commits alone."""

import itertools
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from layerfold.aggregator.state.commits import Commit
from layerfold.masks.envelope import MARK_BYTES, Head
from layerfold.masks.plan import Cell, Member, Plan
from layerfold.masks.terms import COMPARED_WORDS, Round
from layerfold.protocol import records
from layerfold.protocol.messages import Receipt
from layerfold.protocol.receipt_table import Table

_STRIDE = MARK_BYTES + 1


class Roster(NamedTuple):
    plan: Plan
    commits: list[str]
    """Each one's owner and number, as they end the key of its envelopes."""
    places: dict[bytes, tuple[int, int]]
    """By mark: the commit's place in that list, and the row."""


def mark_of(head: Head) -> bytes:
    """For a receipt: the envelope's mark, and a bit for each slot of scores that it has."""
    return head.mark + bytes([sum(1 << ~slot for slot in head.slots if slot < 0)])


def members(table: Table) -> Iterator[tuple[tuple[int, str, int], Member]]:
    """Each with its slot, maker and cell."""
    layers = zip(
        table.cells["layer"].tolist(), table.sums.tolist(), table.cells["weight"].tolist(), strict=True
    )
    for row, (key, count) in enumerate(zip(table.phones, table.rows["layers"].tolist(), strict=True)):
        maker, _, phone = key.partition("/")
        mark, scored = _mark(table, row), table.marks[row * _STRIDE + MARK_BYTES]
        for layer, cell, weight in itertools.islice(layers, count):
            yield (layer, maker, cell), Member(phone, mark, weight)
        for slot in range(COMPARED_WORDS, 0):
            if scored >> ~slot & 1:
                yield (slot, maker, 0), Member(phone, mark, 1)


def _mark(table: Table, row: int) -> bytes:
    return table.marks[row * _STRIDE : row * _STRIDE + MARK_BYTES]


def has_scores(receipt: Receipt) -> bool:
    return bool(receipt.mark[MARK_BYTES])


def of(round: Round, commits: Sequence[Commit], noises: Mapping[str, bytes] = {}) -> Roster:
    """`noises` has the mark of each maker's, under a budget."""
    cells, places = defaultdict[tuple[int, str, int], list[Member]](list), dict[bytes, tuple[int, int]]()
    for place, commit in enumerate(commits):
        places |= {_mark(commit.table, row): (place, row) for row in range(len(commit.table))}
        for key, member in members(commit.table):
            cells[key].append(member)
    places |= {mark: (place, 0) for place, mark in enumerate(noises.values(), len(commits))}
    listed = (Cell(slot, maker, str(cell), own) for (slot, maker, cell), own in cells.items())
    keys = [f"{commit.owner}/{commit.sequence}" for commit in commits]
    return Roster(Plan(round, listed, noises), keys + [records.OF_HOLDER + maker for maker in noises], places)

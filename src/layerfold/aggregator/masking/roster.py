"""A sealed round's plan, and where its envelopes lie. Both follow from its commits alone."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from layerfold.aggregator.state.commits import Commit
from layerfold.masks.envelope import MARK_BYTES, Head
from layerfold.masks.plan import Cell, Member, Plan
from layerfold.masks.terms import COMPARED_WORDS, Round
from layerfold.protocol import records
from layerfold.protocol.messages import Receipt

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


def has_scores(receipt: Receipt) -> bool:
    return bool(receipt.mark[MARK_BYTES])


def of(round: Round, commits: Sequence[Commit], noises: Mapping[str, bytes] = {}) -> Roster:
    """`noises` has the mark of each maker's, under a budget."""
    cells, places = defaultdict[tuple[int, str, int], list[Member]](list), {}
    for place, commit in enumerate(commits):
        table = commit.table
        layers = zip(
            table.cells["layer"].tolist(), table.sums.tolist(), table.cells["weight"].tolist(), strict=True
        )
        for row, (key, count) in enumerate(zip(table.phones, table.rows["layers"].tolist(), strict=True)):
            maker, _, phone = key.partition("/")
            end = row * _STRIDE + MARK_BYTES
            mark, scored = table.marks[end - MARK_BYTES : end], table.marks[end]
            places[mark] = place, row
            for layer, cell, weight in (next(layers) for _ in range(count)):
                cells[layer, maker, cell].append(Member(phone, mark, weight))
            for slot in range(COMPARED_WORDS, 0):
                if scored >> ~slot & 1:
                    cells[slot, maker, 0].append(Member(phone, mark, 1))
    places |= {mark: (place, 0) for place, mark in enumerate(noises.values(), len(commits))}
    listed = (Cell(slot, maker, str(cell), own) for (slot, maker, cell), own in cells.items())
    keys = [f"{commit.owner}/{commit.sequence}" for commit in commits]
    return Roster(Plan(round, listed, noises), keys + [records.OF_HOLDER + maker for maker in noises], places)

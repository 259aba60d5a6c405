"""How many phones a seal would now put into buckets without a flaw. No I/O.

A late phone can make its bucket lopsided, so a count can fall. It is the plan's own until Q phones are in
cells that no phone can tip. From then on the layer is sure of its quorum, and only its makers are counted.
"""

from collections import Counter, defaultdict

from layerfold.aggregator.masking import roster
from layerfold.masks.plan import EVEN_PHONES, Cell, Member, Plan
from layerfold.masks.terms import Round
from layerfold.protocol.receipt_table import Table

_MOST_WEIGHT = 65_536


class Quorums:
    def __init__(self, round: Round, quorum: int) -> None:
        self._round, self._quorum = round, quorum
        layers = range(len(round.terms.layers))
        self._phones = [Counter[str]() for _ in layers]
        self._sound = [Counter[str]() for _ in layers]
        self._unsure: dict[int, dict[str, dict[int, list[Member]]]] = {
            layer: defaultdict(lambda: defaultdict(list)) for layer in layers
        }
        """By layer, maker and cell."""

    def add(self, commit: Table) -> list[int]:
        touched = defaultdict[int, set[str]](set)
        for (layer, maker, cell), member in roster.members(commit):
            if layer >= 0:
                touched[layer].add(maker)
                self._phones[layer][maker] += 1
                if layer in self._unsure:
                    self._unsure[layer][maker][cell].append(member)
        for layer, makers in touched.items():
            if layer in self._unsure and self._is_sure(layer):
                makers = set(self._unsure.pop(layer))
            for maker in makers:
                self._sound[layer][maker] = self._count(layer, maker)
        return [each.total() for each in self._sound]

    def _is_sure(self, layer: int) -> bool:
        return self._quorum <= sum(
            len(members)
            for cells in self._unsure[layer].values()
            for members in cells.values()
            if len(members) >= self._round.terms.least_phones
            and sum(member.weight for member in members) >= (EVEN_PHONES - 1) * _MOST_WEIGHT
            and sum(member.weight for member in members) >= EVEN_PHONES * max(one.weight for one in members)
        )

    def _count(self, layer: int, maker: str) -> int:
        if (phones := self._phones[layer][maker]) < self._round.terms.least_phones:
            return 0
        if layer not in self._unsure:
            return phones
        cells = (Cell(layer, maker, str(cell), own) for cell, own in self._unsure[layer][maker].items())
        buckets = Plan(self._round, cells).buckets[layer]
        return sum(bucket.size for bucket in buckets if not bucket.flaw)

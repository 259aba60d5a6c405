"""Applies the rule to what the nodes say that they hold."""

from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator
from typing import Generic, TypeVar

from layerfold.storage.coding import pieces, rule

Node = TypeVar("Node", bound=Hashable)


class Census(Generic[Node]):
    """A listed node that has not answered holds nothing."""

    def __init__(self, listed: Iterable[Node]) -> None:
        self._listed = list(listed)
        self._whole: dict[str, set[Node]] = defaultdict(set)
        self._numbers: dict[str, dict[int, dict[Node, set[int]]]] = defaultdict(dict)
        """Blob -> k -> node -> the numbers of its pieces."""

    def add(self, node: Node, stored: Iterable[str]) -> None:
        for name in stored:
            if piece := pieces.parse(name):
                self._numbers[piece.blob].setdefault(piece.k, {}).setdefault(node, set()).add(piece.number)
            else:
                self._whole[name].add(node)

    def is_durable(self, blob: str) -> bool:
        return any(rule.is_durable(counts.values(), k) for k, counts in self._counts(blob))

    def is_readable(self, blob: str) -> bool:
        return any(sum(counts.values()) >= k for k, counts in self._counts(blob))

    def does_its_part(self, node: Node, blob: str) -> bool:
        return any(
            rule.does_its_part(counts.pop(node), counts.values(), k) for k, counts in self._counts(blob)
        )

    def _counts(self, blob: str) -> Iterator[tuple[int, dict[Node, int]]]:
        """For each way that the blob was cut. A piece on two nodes counts for one, and a whole blob as k."""
        for k, holders in (self._numbers.get(blob) or {1: {}}).items():
            whole, counted = self._whole.get(blob, set()), set[int]()
            counts = {node: k if node in whole else 0 for node in self._listed}
            partial = [node for node in holders if node not in whole]  # A set would break ties by chance.
            for node in sorted(partial, key=lambda node: len(holders[node])):
                counts[node] = len(holders[node] - counted)
                counted |= holders[node]
            yield k, counts

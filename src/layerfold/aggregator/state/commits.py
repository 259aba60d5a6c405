"""The commits of the open round that an aggregator has read, and the receipts in them."""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

from layerfold.protocol.messages import Receipt
from layerfold.protocol.receipt_table import Table

_ROW_BITS = 24


class Commit(NamedTuple):
    owner: str
    sequence: int
    table: Table


class Receipts(Mapping[str, Receipt]):
    """By `phone_key`. Each is made when it is asked for."""

    def __init__(self, number: int) -> None:
        self.commits: list[Commit] = []
        self._places: dict[str, int] = {}
        """The commit's place in that list, and then the row."""
        self._whole = Table.joined(number, [])

    def add(self, commit: Commit) -> None:
        first = len(self.commits) << _ROW_BITS
        self.commits.append(commit)
        self._places.update(zip(commit.table.phones, range(first, first + len(commit.table)), strict=True))

    def whole(self) -> Table:
        """All in one table. The order differs between aggregators, so nothing may depend on it."""
        if len(self._whole) != len(self):
            self._whole = Table.joined(self._whole.round, [commit.table for commit in self.commits])
        return self._whole

    def __contains__(self, phone: object) -> bool:
        return phone in self._places

    def __getitem__(self, phone: str) -> Receipt:
        place, row = divmod(self._places[phone], 1 << _ROW_BITS)
        return self.commits[place].table.receipt(row)

    def __iter__(self) -> Iterator[str]:
        return iter(self._places)

    def __len__(self) -> int:
        return len(self._places)

"""Masked sums. A *cell* adds up some of one maker's phones on one layer, and a plan opens whole cells.

A part is a run of records, each a cell's number and its count of phones, and then its codes. So storage,
replays and peers need not know of cells.
"""

import os
import threading
from collections.abc import Iterable

import numpy as np

from layerfold.learning.fixed_point import Scaled
from layerfold.learning.sums import SumPart
from layerfold.masks import arithmetic, plan
from layerfold.masks.terms import Terms
from layerfold.protocol.names import Bytes
from layerfold.support.pages import recycled_zeros

_LABEL_BYTES = 64
_GROWTH = 16
"""A new part has room for a sixteenth of the cells before it, so that a ledger's record can list them all."""


class Dealer:
    """Gives each checked update its cells. One that is never counted only leaves them short."""

    def __init__(self, terms: Terms) -> None:
        self._terms, self._lock = terms, threading.Lock()
        self._open: dict[tuple[str, int], tuple[int, int]] = {}
        """By maker and layer: the cell, and its room."""

    def cell(self, maker: str, layer: int) -> int:
        with self._lock:
            cell, room = self._open.get((maker, layer), (0, 0))
            if not room:  # Two that drew one number would be opened as one cell.
                cell, room = int.from_bytes(os.urandom(4)), plan.cell_phones(self._terms, maker, layer)
                makers = list(self._terms.makers)
                cell = cell // 2 // len(makers) * len(makers) + makers.index(maker) + 1  # no other maker's
            self._open[maker, layer] = cell, room - 1
        return cell


class Cells:
    """One layer's, as a `LayerSum` or a `LayerTotal` holds them."""

    def __init__(self, values: int, bits: int) -> None:
        self._bits, self._record_bytes = bits, _LABEL_BYTES + arithmetic.code_bytes(values, bits)
        self._records: dict[int, tuple[int, memoryview]] = {}
        """By cell, with the number of its part."""
        self._parts: list[memoryview] = []
        self._last_bytes = 0
        """How much of the last part is in use."""
        self._changed: set[int] = set()

    def _fold(self, cell: int, phones: int, codes: Bytes) -> None:
        if cell not in self._records:
            if not self._parts or self._last_bytes == len(self._parts[-1]):
                size_bytes = (1 + len(self._records) // _GROWTH) * self._record_bytes
                self._parts.append(recycled_zeros(size_bytes, np.uint8).data)
                self._last_bytes = 0
            record = self._parts[-1][self._last_bytes :][: self._record_bytes]
            self._records[cell] = len(self._parts) - 1, record
            self._last_bytes += self._record_bytes
        number, record = self._records[cell]
        label = np.frombuffer(record, "<u8", 2)
        label[:] = cell, label.item(1) + phones
        arithmetic.fold(record[_LABEL_BYTES:], codes, self._bits)
        self._changed.add(number)

    def _part(self, number: int) -> SumPart:
        is_last = number == len(self._parts) - 1
        return SumPart(self._parts[number][: self._last_bytes if is_last else None], "cells", 0)

    def phones(self, cells: Iterable[int]) -> int:
        records = (self._records[cell][1] for cell in cells if cell in self._records)
        return sum(np.frombuffer(record, "<u8", 2).item(1) for record in records)

    def whole(self) -> list[SumPart]:
        return list(map(self._part, range(len(self._parts))))


class CellSums(Cells):
    def add(self, *updates: Scaled) -> None:
        for counted, values, *_ in updates:
            self._fold(counted.cell, 1, values[0][0])

    def parts(self) -> dict[int, SumPart]:
        changed, self._changed = sorted(self._changed), set()
        return {number: self._part(number) for number in changed}


class CellTotals(Cells):
    def add(self, part: SumPart) -> None:
        for at in range(0, len(part.data), self._record_bytes):
            record = part.data[at : at + self._record_bytes]
            cell, phones = np.frombuffer(record, "<u8", 2).tolist()
            self._fold(cell, phones, record[_LABEL_BYTES:])

    def parts(self, may_narrow: bool) -> list[SumPart]:
        """In one, since an answer to a peer has few frames."""
        joined = b"".join(part.data for part in self.whole())
        return [SumPart(memoryview(joined), "cells", 0)] if joined else []

    def codes(self, cells: Iterable[int]) -> Bytes:
        first, *others = (self._records[cell][1][_LABEL_BYTES:] for cell in cells)
        total = bytearray(first) if others else first
        for codes in others:
            arithmetic.fold(total, codes, self._bits)
        return total

"""Masked sums. A *cell* adds up some of one maker's phones on one layer, and a plan opens whole cells.

A part is a run of records, each a cell's number and its count of phones, and then its codes. So storage,
replays and peers need not know of cells. Records may lie in scratch files, so none is stored or opened
without a look at its check.
"""

import functools
import math
import os
import threading
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from layerfold.aggregator.counting.layer_sums import FarPart
from layerfold.aggregator.masking import checks
from layerfold.aggregator.masking.checks import Held
from layerfold.aggregator.masking.vouching import MOST_KEYS
from layerfold.aggregator.state.scheme import Compute
from layerfold.errors import Unavailable
from layerfold.learning.fixed_point import Scaled
from layerfold.learning.sums import SumPart
from layerfold.masks import arithmetic, plan
from layerfold.masks.terms import Terms
from layerfold.protocol.names import Bytes
from layerfold.support import pages, spill

_LABEL_BYTES = 64
_WIDE_FORMAT = 8
"""From this one on, a cell's number has all the bits that JSON's readers keep."""
_MOST_LISTED = 3072
"""Parts, over all layers. One transaction lists those of an aggregator, and as many again for its replay."""
_GROWTH = 16
"""A new part has room for a sixteenth of the cells before it, so that a ledger's record can list them all."""


class Dealer:
    """Gives each checked update its cells. One that is never counted only leaves them short.

    Two cells with one number would be opened as one. So it counts them, from a start of its own.
    """

    def __init__(self, terms: Terms, ledger_format: int) -> None:
        self._terms, self._lock = terms, threading.Lock()
        self._stride = len(terms.makers) * MOST_KEYS
        """So that a number is no other maker's, and no other key's."""
        self._numbers = (1 << (53 if ledger_format >= _WIDE_FORMAT else 31)) // max(1, self._stride)
        self._start = int.from_bytes(os.urandom(8))
        self._begun = Counter[tuple[str, int]]()
        """By maker and layer."""
        self._open: dict[tuple[str, int, int, bool], tuple[int, int]] = {}
        """By maker, layer, the place of the key that vouched, and use of a kit: the cell, and its room."""

    def cell(self, maker: str, layer: int, key: int, uses_kit: bool = False) -> int:
        with self._lock:
            cell, room = self._open.get((maker, layer, key, uses_kit), (0, 0))
            if not room:
                self._begun[maker, layer] += 1
                number = (self._start + self._begun[maker, layer]) % self._numbers
                makers = list(self._terms.makers)
                cell = number * self._stride + key * len(makers) + makers.index(maker) + 1
                room = plan.cell_phones(self._terms, maker, layer)
            self._open[maker, layer, key, uses_kit] = cell, room - 1
        return cell


def _label(record: memoryview) -> NDArray[np.uint64]:
    return np.frombuffer(record, "<u8", 2)


def _spoiled() -> Unavailable:
    spill.distrust(why := "a masked sum changed in this server's `scratch_dir` or memory")
    return Unavailable(why)


def merged(updates: Sequence[Scaled], bits: int) -> list[Scaled]:
    """One for each cell. Its `peak` counts its phones."""
    cells, found = defaultdict[int, list[Scaled]](list), []
    for one in updates:
        cells[one.counted.cell].append(one)
    for own in cells.values():
        codes = _sum([one.values[0][0] for one in own], bits)
        check = checks.added((one.counted.check for one in own), bits)
        counted = replace(own[0].counted, weight=sum(one.counted.weight for one in own), check=check)
        found.append(Scaled(counted, [(codes, len(codes), 1.0)], sum(one.peak for one in own)))
    return found


def _sum(codes: Sequence[memoryview], bits: int, total: memoryview | None = None) -> memoryview:
    if total is None:
        if len(codes) == 1:
            return spill.steady(codes[0])
        total = pages.recycled_buffer(len(codes[0]))
    np.copyto(np.asarray(total), np.asarray(codes[0]))  # It frees the GIL.
    for other in codes[1:]:
        arithmetic.fold(total, other, bits)
    return total


class _Records:
    """A list that grows by whole parts. Past `most_stored` of them, several are stored under one number."""

    def __init__(self, record_bytes: int, allocate: Callable[[int], memoryview], most_stored: int) -> None:
        self._record_bytes, self._allocate, self._most_stored = record_bytes, allocate, most_stored
        self._parts: list[memoryview] = []
        self._count = self._last_bytes = 0
        self._changed: set[int] = set()
        self.by_cell: dict[int, tuple[int, memoryview]] = {}
        """Each with the number that it is stored under."""

    def append(self, cell: int) -> None:
        if not self._parts or self._last_bytes == len(self._parts[-1]):
            self._parts.append(self._allocate((1 + self._count // _GROWTH) * self._record_bytes))
            self._last_bytes = 0
        number = (len(self._parts) - 1) % self._most_stored
        self.by_cell[cell] = number, self._parts[-1][self._last_bytes :][: self._record_bytes]
        self._count, self._last_bytes = self._count + 1, self._last_bytes + self._record_bytes

    def to_change(self, cell: int) -> memoryview:
        number, record = self.by_cell[cell]
        self._changed.add(number)
        return record

    def whole(self) -> list[SumPart]:
        used = self._parts[:-1] + [last[: self._last_bytes] for last in self._parts[-1:]]
        return [SumPart(part, "cells", 0) for part in used]

    def changed(self) -> dict[int, SumPart]:
        changed, self._changed = self._changed, set()
        whole = self.whole()
        return {number: _joined(whole[number :: self._most_stored]) for number in sorted(changed)}


def _joined(parts: Sequence[SumPart]) -> SumPart:
    if len(parts) == 1:
        return parts[0]
    joined = pages.recycled_buffer(sum(len(part.data) for part in parts))
    np.concatenate([np.asarray(part.data) for part in parts], out=np.asarray(joined))
    return SumPart(joined, "cells", 0)


class CellSums:
    """Each maker's newest cell is in the pool. The others seldom change, and grow with the round."""

    def __init__(
        self, values: int, bits: int, makers: int, pooled_bytes: float = math.inf, layers: int = 1
    ) -> None:
        """Newest cells beyond `pooled_bytes` lie where the older ones do. `layers` are the whole model's."""
        most_parts = max(2, _MOST_LISTED // layers)

        def allocate(size_bytes: int) -> memoryview:
            nonlocal pooled_bytes
            pooled_bytes -= size_bytes // record_bytes * (record_bytes - _LABEL_BYTES)
            return (pages.recycled_buffer if pooled_bytes >= 0 else spill.buffer)(size_bytes)

        self._bits, self._makers = bits, makers
        self._record_bytes = record_bytes = _LABEL_BYTES + arithmetic.code_bytes(values, bits)
        self._newest = _Records(record_bytes, allocate, most_parts - most_parts // 2)
        self._older = _Records(record_bytes, spill.buffer, most_parts // 2)
        self._newest_cells: dict[int, int] = {}
        self._held = defaultdict[int, Held](Held)

    def add(self, *updates: Scaled) -> None:
        for counted, values, phones in updates:
            record = self._record(counted.cell)
            added = Held(phones, counted.check or checks.of(values[0][0], self._bits))
            self._held[counted.cell] = held = checks.together([self._held[counted.cell], added], self._bits)
            _label(record)[:] = counted.cell, held.phones
            arithmetic.fold(record[_LABEL_BYTES:], values[0][0], self._bits)
            spill.let_go([record])

    def _record(self, cell: int) -> memoryview:
        if cell in self._older.by_cell:
            return self._older.to_change(cell)
        newest, last = self._newest, self._newest_cells.get(cell % self._makers)
        if cell != last:
            if last is None:
                newest.append(cell)
            else:
                self._older.append(last)
                np.copyto(np.asarray(self._older.to_change(last)), np.asarray(newest.to_change(last)))
                spill.let_go(part.data for part in self._older.whole())
                newest.by_cell[cell] = newest.by_cell.pop(last)
            self._newest_cells[cell % self._makers] = cell
            np.asarray(newest.to_change(cell)).fill(0)
        return newest.to_change(cell)

    def whole(self) -> list[SumPart]:
        return self._newest.whole() + self._older.whole()

    def parts(self) -> dict[int, SumPart]:
        both = enumerate((self._newest, self._older))
        return {2 * number + odd: part for odd, own in both for number, part in own.changed().items()}

    def checked(self, number: int, part: SumPart) -> SumPart:
        """One of `parts`, as it may be stored."""
        records, data = self._older if number % 2 else self._newest, spill.steady(part.data)
        due = {cell: self._held[cell] for cell, (its, _) in records.by_cell.items() if its == number // 2}
        for at in range(0, len(data), self._record_bytes):
            cell, phones = _label(record := data[at : at + self._record_bytes]).tolist()
            held = due.pop(cell, None)
            if not (held and held.phones == phones and held.is_met_by([record[_LABEL_BYTES:]], self._bits)):
                raise _spoiled()
        return part._replace(data=data)


class CellTotals:
    """It keeps the parts that it is given. Few cells come twice, so there is seldom anything to add.

    Call `scan` before `sift`, and `bring` before `codes`. Both do nothing unless it was given a `FarPart`.
    """

    def __init__(self, values: int, bits: int) -> None:
        self._bits, self._record_bytes = bits, _LABEL_BYTES + arithmetic.code_bytes(values, bits)
        self._codes, self._phones = defaultdict[int, list[memoryview]](list), Counter[int]()
        self._due: Mapping[int, Held] = {}
        self._far: list[FarPart] = []
        self._far_cells: dict[int, dict[int, bytes]] = {}
        """By cell, and then by the far part's place: the check of what that holds of the cell."""
        self._brought: dict[tuple[int, ...], memoryview] = {}

    @property
    def has_far_parts(self) -> bool:
        return bool(self._far)

    def _records(self, data: memoryview) -> Iterator[tuple[int, int, memoryview]]:
        """Each one's cell, phones and codes."""
        for at in range(0, len(data), self._record_bytes):
            cell, phones = _label(record := data[at : at + self._record_bytes]).tolist()
            yield cell, phones, record[_LABEL_BYTES:]

    def add(self, part: SumPart) -> None:
        if isinstance(part, FarPart):
            self._far.append(part)
        for cell, phones, codes in self._records(part.data):
            self._codes[cell].append(codes)
            self._phones[cell] += phones

    async def scan(self, compute: Compute) -> None:
        """Reads each far part, and keeps only its cells' phones and checks. Call it once."""

        def note(place: int, data: memoryview) -> None:
            for cell, phones, codes in self._records(data):
                self._far_cells.setdefault(cell, {})[place] = checks.of(codes, self._bits)
                self._phones[cell] += phones

        for place, part in enumerate(self._far):
            await compute(functools.partial(note, place, await part.read()))

    async def bring(self, groups: Iterable[Sequence[int]], compute: Compute) -> None:
        """Adds up what the far parts hold of each group of cells, in place of those brought before."""
        self._brought = {}
        group_of = {cell: group for group in map(tuple, groups) for cell in group if cell in self._far_cells}

        def fold(data: memoryview) -> None:
            for cell, _, codes in self._records(data):
                if (group := group_of.get(cell)) in self._brought:
                    arithmetic.fold(self._brought[group], codes, self._bits)
                elif group:
                    self._brought[group] = _sum([codes], self._bits, pages.recycled_buffer(len(codes)))

        for place in sorted({place for cell in group_of for place in self._far_cells[cell]}):
            await compute(functools.partial(fold, await self._far[place].read()))

    def _is_whole(self, cell: int, held: Held) -> bool:
        far = self._far_cells.get(cell, {}).values()
        return held.phones == self._phones[cell] and held.is_met_by(self._codes[cell], self._bits, far)

    def sift(self, due: Mapping[int, Held]) -> bool:
        """Keeps only the cells that hold what their receipts say. Returns whether all do."""
        self._due = {cell: held for cell, held in due.items() if self._is_whole(cell, held)}
        self._phones = Counter({cell: held.phones for cell, held in self._due.items()})
        return len(self._due) == len(due)

    def phones(self, cells: Iterable[int]) -> int:
        return sum(self._phones[cell] for cell in cells)

    def parts(self, may_narrow: bool) -> list[SumPart]:
        """In one, since an answer to a peer has few frames."""
        if self._far:
            raise spill.NoRoom("it has no room for those sums")
        joined = rest = spill.beyond_the_pool(len(self._codes) * self._record_bytes)
        for cell, codes in self._codes.items():
            record, rest = rest[: self._record_bytes], rest[self._record_bytes :]
            record[:_LABEL_BYTES] = bytes(_LABEL_BYTES)
            _label(record)[:] = cell, self._phones[cell] % 2**64  # A spoiled label may say anything.
            _sum(codes, self._bits, record[_LABEL_BYTES:])
        return [SumPart(joined, "cells", 0)] if joined else []

    def codes(self, cells: Iterable[int]) -> Bytes:
        cells = tuple(cells)
        far = [] if self._far_cells.keys().isdisjoint(cells) else [self._brought[cells]]
        total = _sum([*far, *(codes for cell in cells for codes in self._codes[cell])], self._bits)
        held = checks.together((self._due.get(cell, Held(0, b"")) for cell in cells), self._bits)
        if not held.is_met_by([total], self._bits):  # since it was sifted
            raise _spoiled()
        return total

"""The next commit, while it gathers its updates."""

import functools
from collections.abc import Callable, Sequence

from xxhash import xxh3_128

from layerfold.aggregator.counting import backlog
from layerfold.aggregator.counting.log import Checked, Record
from layerfold.learning.sums import most_squeezed_bytes
from layerfold.protocol import names
from layerfold.protocol.messages import Receipt
from layerfold.support.pages import huge_buffer
from layerfold.trust.seal import Seal


class Draft:
    """Its memory holds the log and the sealed sums. It is used again, because fresh pages are slow."""

    def __init__(self, sums_bytes: Sequence[int], seal: Seal) -> None:
        self._sums_bytes, self._seal = sums_bytes, seal
        self._memory = huge_buffer(2 * sum(map(most_squeezed_bytes, sums_bytes)) + (1 << 19))
        self.clear()

    def clear(self) -> None:
        self.receipts: list[Receipt] = []
        self.touched: set[int] = set()
        self._used_bytes = self._log_bytes = 0
        self._is_logged, self._hasher = True, xxh3_128()

    def release(self) -> None:
        """Give the memory back before the close needs its own."""
        self._memory = memoryview(b"")

    @property
    def log(self) -> memoryview:
        """Empty if the sums are smaller."""
        return self._memory[: self._log_bytes]

    def log_name(self, commit: names.SumName) -> str:
        return names.hashed_log_file(commit, 0, self._hasher)

    def add(self, updates: Sequence[Checked]) -> dict[Callable[[], None], int]:
        """Return the work that writes them into the log, with its bytes."""
        self.receipts += [update.receipt for update in updates]
        self.touched.update(scaled.counted.layer for update in updates for scaled in update.layers)
        records = list(map(Record, updates)) if self._is_logged else []
        log_bytes = self._used_bytes + sum(record.size_bytes for record in records)
        sums_bytes = sum(self._sums_bytes[layer] for layer in self.touched)
        if log_bytes > len(self._memory) or not backlog.is_worth_logging(log_bytes, sums_bytes):
            self._is_logged, self._used_bytes, records = False, 0, []
        places = [(record, self.space(record.size_bytes)) for record in records]
        added_bytes, self._log_bytes = self._used_bytes - self._log_bytes, self._used_bytes
        return {functools.partial(self._write, places): added_bytes} if places else {}

    def _write(self, places: Sequence[tuple[Record, memoryview]]) -> None:
        """Each record is hashed while it is still in the processor's cache."""
        for record, place in places:
            record.write(self._seal, place)
            self._hasher.update(place)

    def space(self, size_bytes: int) -> memoryview:
        if self._used_bytes + size_bytes > len(self._memory):
            return huge_buffer(size_bytes)
        self._used_bytes += size_bytes
        return self._memory[self._used_bytes - size_bytes : self._used_bytes]

"""Which phones were counted too recently to count again.

The record is published with each version, so it is exactly as durable as the rounds that it covers, and the
ledger holds none of it. It takes 8 bytes a turn, in at most 17 sorted files. A round rewrites the newest.
"""

import bisect
import math
from collections.abc import Collection, Mapping, Sequence

import numpy as np
from blake3 import blake3

from layerfold.protocol import names
from layerfold.protocol.privacy import TurnFile

_FILES_A_GAP = 16
_ROUND_BITS = 16
"""The rest of an entry is a hash of the phone. Two phones with one hash only keep each other out."""


def _mark(phone: str) -> int:
    return int.from_bytes(blake3(phone.encode()).digest(6)) << _ROUND_BITS


class Entries:
    """One file's. Only the newest file's need stay `whole` in memory."""

    def __init__(self, data: names.Bytes) -> None:
        self.whole = memoryview(data).cast("Q")
        self.by_round: list[int] = np.bincount(np.frombuffer(data, "<u2")[::4]).tolist()

    def near(self, entry: int) -> memoryview:
        """A stretch that has the last one up to `entry`, if there is one."""
        return self.whole


class Turns:
    """As they stand before the period's round `place`, counting from 0."""

    def __init__(self, files: Sequence[TurnFile], held: Mapping[str, Entries], gap: int, place: int) -> None:
        self._entries = {file: held[file.name] for file in files}
        self._gap, self._place, self._span = gap, place, math.ceil(gap / _FILES_A_GAP)

    def rounds_to_wait(self, phone: str) -> int:
        mark = _mark(phone)
        highest = mark | (1 << _ROUND_BITS) - 1
        for file, entries in reversed(self._entries.items()):
            after = bisect.bisect(near := entries.near(highest), highest)
            if after and (offset := near[after - 1] ^ mark) >> _ROUND_BITS == 0:
                return max(0, file.first + offset + self._gap - self._place)
        return 0

    def resting(self) -> int:
        """How many phones have no turn in this round."""
        since = self._place - self._gap + 1
        return sum(sum(one.by_round[max(0, since - file.first) :]) for file, one in self._entries.items())

    def after(self, phones: Collection[str], version: int) -> tuple[tuple[TurnFile, ...], dict[str, bytes]]:
        """The next round's files once these phones are counted, and the bytes of the new one."""
        offset = self._place % self._span
        first = self._place - offset
        kept = [file for file in self._entries if self._place - self._gap + 1 < file.first + self._span - 1]
        if not phones:
            return tuple(kept), {}
        entries = np.sort(np.array([_mark(phone) | offset for phone in phones], "<u8"))
        if kept and kept[-1].first == first:
            earlier = np.frombuffer(self._entries[kept.pop()].whole, "<u8")
            entries = np.sort(np.concatenate([earlier, entries]), kind="stable")
        name = names.version_file(version, "turns", data := entries.tobytes()).name
        return (*kept, TurnFile(first, name)), {name: data}

"""The bytes of an update, in a form that can be sent again from any offset."""

from collections.abc import AsyncIterator, Iterator, Sequence
from typing import NamedTuple

from xxhash import xxh3_128

from layerfold.masks.envelope import MAGIC
from layerfold.protocol.tensors import MAX_HEADER_BYTES
from layerfold.protocol.update import private_header


class Piece(NamedTuple):
    data: memoryview

    def cut(self, start: int, stop: int) -> "Piece":
        return Piece(self.data[start:stop])


class Body:
    """Hashes its parts once. The link must take a piece within each idle time-out.

    To show progress or limit the rate, override `pieces`, and give the body to `upload`.
    """

    def __init__(self, parts: Sequence[Piece], piece_bytes: int = 256 << 10) -> None:
        self.piece_bytes = piece_bytes
        self._take(parts)

    def _take(self, parts: Sequence[Piece]) -> None:
        self.parts, self.size_bytes = parts, sum(len(part.data) for part in parts)
        hasher = xxh3_128()
        for part in parts:
            hasher.update(part.data)
        self.digest = hasher.hexdigest()

    def make_private(self) -> None:
        """Give it a header whose size tells nothing of the phone's text, unless it has one."""
        end = 8 + min(int.from_bytes(self._start(8), "little"), MAX_HEADER_BYTES)
        if header := private_header(self._start(end)[8:]):
            self._take(
                [Piece(memoryview(header)), *(part.cut(at, len(part.data)) for part, at in self._at(end))]
            )

    @property
    def is_masked(self) -> bool:
        return self._start(len(MAGIC)) == MAGIC

    @property
    def terms_digest(self) -> bytes:
        """Of a masked one."""
        return self._start(len(MAGIC) + 32)[len(MAGIC) :]

    def _start(self, size_bytes: int) -> bytes:
        return b"".join(part.data[:at] for part, at in self._at(size_bytes))

    def _at(self, offset: int) -> Iterator[tuple[Piece, int]]:
        """Each part, and where in it the bytes from `offset` on begin."""
        for part in self.parts:
            yield part, offset
            offset = max(0, offset - len(part.data))

    async def pieces(self, offset: int) -> AsyncIterator[Piece]:
        """One attempt's bytes. Override this to watch progress or to limit the rate."""
        for part, at in self._at(offset):
            for start in range(at, len(part.data), self.piece_bytes):
                yield part.cut(start, start + self.piece_bytes)

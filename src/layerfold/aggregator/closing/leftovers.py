"""Fetches the cells that fenced incarnations left in storage, a little before the round closes.

They are hundreds of blobs, where a sum without masks is one or two a layer: journal/masked-cost.md.
"""

import asyncio
from collections.abc import Sequence

from layerfold.aggregator.closing import holdings
from layerfold.aggregator.state.book import Book
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.workers import compute
from layerfold.learning.sums import SumPart
from layerfold.protocol.records import Part
from layerfold.storage.interfaces import Blobs, Ledger
from layerfold.support import spill
from layerfold.support.sharing import spawn
from layerfold.support.tasks import each
from layerfold.trust.seal import SealKey


class Leftovers:
    """A cache by name. The close reads the ledger for itself, and fetches whatever is not here."""

    def __init__(self, ledger: Ledger, blobs: Blobs, me: Incarnation, key: SealKey) -> None:
        self._ledger = ledger
        self._blobs = blobs
        self._me = me
        self._key = key
        self._expected: object = None
        self._task: asyncio.Task[None] | None = None
        self.parts: dict[str, SumPart] = {}

    def expect(self, book: Book, owners: Sequence[str], layers: Sequence[int]) -> None:
        if owners and (owners, layers) != self._expected:
            self.stop()
            self._expected, self._task = (owners, layers), spawn(self._fetch(book, owners, layers))

    def stop(self) -> None:
        if self._task:
            self._task.cancel()

    def forget(self) -> None:
        self.stop()
        self._expected, self._task, self.parts = None, None, {}

    async def _fetch(self, book: Book, owners: Sequence[str], layers: Sequence[int]) -> None:
        seal = self._key.for_round(book.number).salted(book.seal_salt)
        held = [await holdings.read(self._ledger, book, owner) for owner in owners]

        async def fetch(part: Part) -> None:
            has_room = not (self._me.retired.is_set() or spill.is_full())
            if part.dtype == "cells" and part.name not in self.parts and has_room:
                data = await self._blobs.get(part.name)
                cells = await compute(self._me, len(data), seal.open, data, spill.buffer)
                self.parts[part.name] = SumPart(cells, part.dtype, part.shift)

        await each([part for layer in layers for one in held for part in one.share(layer).parts], fetch)

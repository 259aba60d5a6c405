"""The part of a new version that its receipts alone decide. The leader stores it as layers are reduced."""

import asyncio
import contextlib
from collections.abc import Mapping
from functools import partial
from types import MappingProxyType
from typing import NamedTuple

from layerfold.aggregator.closing import summarise
from layerfold.aggregator.closing.failures import unless_passed
from layerfold.aggregator.state import archive
from layerfold.aggregator.state.book import Book
from layerfold.aggregator.state.durable import DurableBlobs
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.reads import Booked, State
from layerfold.aggregator.state.view import View
from layerfold.aggregator.state.workers import compute
from layerfold.errors import Unavailable
from layerfold.learning.state import LearningState
from layerfold.protocol import model_ids, names, records
from layerfold.protocol.messages import FileRef
from layerfold.protocol.receipt_table import Table
from layerfold.protocol.receipts import list_hashes
from layerfold.protocol.scores import RoundScores
from layerfold.storage.interfaces import Blobs
from layerfold.support.sharing import spawn
from layerfold.trust.seal import SealKey

BYTES_A_RECEIPT = 400
_LEAST_FOR_A_HEAD_START = 20_000


class Listing(NamedTuple):
    shards: tuple[FileRef, ...]
    stored: DurableBlobs
    """The shards' bytes."""
    list_hashes: tuple[str, ...]
    scored: RoundScores | None
    learning: LearningState | None
    """The next one, but for the paces that the layers' steps will give. None if it cannot be computed."""
    lacks_scores: bool
    """They cannot be computed."""


class Noted(NamedTuple):
    """What needs one receipt at a time, for a book's first `commits`."""

    commits: int = 0
    hashes: bytes = b""
    statements: Mapping[str, list[str]] = MappingProxyType({})

    @property
    def receipts(self) -> int:
        return sum(map(len, self.statements.values()))


def _note_the_rest(view: View, book: Book, noted: Noted) -> Noted:
    tables = [commit.table for commit in book.receipts.commits[noted.commits :]]
    rest, statements = Table.joined(book.number, tables), dict(noted.statements)
    for maker, more in rest.statements(model_ids.in_receipts(view.model)).items():
        statements[maker] = sorted([*statements.get(maker, ()), *more])  # Sorting again is then quick.
    return Noted(noted.commits + len(tables), noted.hashes + archive.hashes_of(rest), statements)


def in_shards(state: Booked, noted: Noted) -> tuple[list[tuple[FileRef, bytes]], Noted]:
    view, book = state
    assert view.round.phase == "sealed"
    noted = _note_the_rest(view, book, noted)
    encoded = archive.encode_shards(book.receipts.whole(), noted.hashes)
    return [(names.version_file(book.number, "receipts", shard), shard) for shard in encoded], noted


def summed_up(
    state: Booked, key: SealKey, before: RoundScores, noted: Noted
) -> tuple[tuple[str, ...], RoundScores | None, LearningState | None, bool]:
    """The last four fields of a `Listing`."""
    view, book = state

    def score() -> list[RoundScores | None]:
        return [summarise.summarise(state, key, before)]

    scored = unless_passed("summing up the scores", view.is_ended, score, None)
    advance = partial(book.scheme.advance, book.receipts.whole())
    learning = unless_passed("advancing the learning state", view.is_ended, advance, None)
    return list_hashes(noted.statements.values()), scored[0] if scored else None, learning, scored is None


class Lister:
    def __init__(self, blobs: Blobs, me: Incarnation, key: SealKey) -> None:
        self._blobs = blobs
        self._me = me
        self._key = key
        self._mark: tuple[int, int] | None = None
        self._task: asyncio.Task[Listing] | None = None
        self._head_start: tuple[Book, asyncio.Task[Noted]] | None = None

    def prepare(self, state: State) -> None:
        """When a close is near. A commit that has been read never changes."""
        view, book = state
        noted = Noted()
        if self._head_start:
            if not (task := self._head_start[1]).done() or task.cancelled() or task.exception():
                return
            noted = task.result()
        if len(book.receipts) - noted.receipts >= _LEAST_FOR_A_HEAD_START:
            size_bytes = BYTES_A_RECEIPT * book.counted
            self._head_start = book, spawn(compute(self._me, size_bytes, _note_the_rest, view, book, noted))

    def begin(self, state: Booked) -> asyncio.Task[Listing]:
        """Unless it has begun already, under the same configuration, and has not failed."""
        mark, task = (state.book.number, state.view.revision_of(records.CONFIG)), self._task
        if task is None or mark != self._mark or (task.done() and (task.cancelled() or task.exception())):
            self._mark, self._task = mark, (task := spawn(self._make(state)))
        return task

    def forget(self, book: Book) -> None:
        """All but what serves this round, which is not sealed."""
        self._task = None
        if self._head_start and self._head_start[0] is not book:
            self._head_start = None

    async def _make(self, state: Booked) -> Listing:
        view, book = state
        blobs = self._blobs
        size_bytes = 2 * BYTES_A_RECEIPT * book.counted
        before = await summarise.stored(blobs, book.base.round)
        await book.scheme.gather_figures(partial(compute, self._me, size_bytes))
        head_start, self._head_start = self._head_start, None
        noted = await head_start[1] if head_start and head_start[0] is book else Noted()
        shards, noted = await compute(self._me, size_bytes, in_shards, state, noted)
        stored = DurableBlobs(blobs, {file.name: data for file, data in shards})
        summing = spawn(compute(self._me, size_bytes, summed_up, state, self._key, before, noted))
        with contextlib.suppress(Unavailable):  # The publisher tries again.
            await stored.store(view)
        return Listing(tuple(file for file, _ in shards), stored, *await summing)

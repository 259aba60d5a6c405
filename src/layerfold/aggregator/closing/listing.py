"""The part of a new version that its receipts alone decide. The leader stores it as layers are reduced."""

import asyncio
import contextlib
from functools import partial
from typing import NamedTuple

from layerfold.aggregator.closing import summarise
from layerfold.aggregator.closing.failures import unless_passed
from layerfold.aggregator.state import archive
from layerfold.aggregator.state.book import Book
from layerfold.aggregator.state.durable import DurableBlobs
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.tracker import State, Tracker
from layerfold.aggregator.state.view import View
from layerfold.aggregator.state.workers import compute
from layerfold.errors import Unavailable
from layerfold.learning.state import LearningState
from layerfold.protocol import model_ids, names, records
from layerfold.protocol.messages import FileRef
from layerfold.protocol.receipts import list_hashes
from layerfold.protocol.scores import RoundScores
from layerfold.storage.interfaces import Blobs
from layerfold.support.sharing import spawn
from layerfold.trust.seal import SealKey

BYTES_A_RECEIPT = 400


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


def make(view: View, book: Book, key: SealKey, before: RoundScores, blobs: Blobs) -> Listing:
    assert view.is_booked and view.round.phase == "sealed"
    encoded = archive.encode_shards(table := book.receipts.whole())
    shards = tuple(names.version_file(book.number, "receipts", shard) for shard in encoded)

    def score() -> list[RoundScores | None]:
        return [summarise.summarise(view, book, key, before)]

    scored = unless_passed("summing up the scores", view.is_ended, score, None)
    return Listing(
        shards,
        DurableBlobs(blobs, {file.name: data for file, data in zip(shards, encoded, strict=True)}),
        list_hashes(table.statements(model_ids.in_receipts(view.model))),
        scored[0] if scored else None,
        unless_passed(
            "advancing the learning state", view.is_ended, partial(book.scheme.advance, table), None
        ),
        lacks_scores=scored is None,
    )


class Lister:
    def __init__(self, tracker: Tracker, me: Incarnation, key: SealKey) -> None:
        self._tracker, self._me, self._key = tracker, me, key
        self._mark: tuple[int, int] | None = None
        self._task: asyncio.Task[Listing] | None = None

    def begin(self, state: State) -> asyncio.Task[Listing]:
        """Unless it has begun already, under the same configuration, and has not failed."""
        mark, task = (state.book.number, state.view.revision_of(records.CONFIG)), self._task
        if task is None or mark != self._mark or (task.done() and (task.cancelled() or task.exception())):
            self._mark, self._task = mark, (task := spawn(self._make(state)))
        return task

    def forget(self) -> None:
        self._task = None

    async def _make(self, state: State) -> Listing:
        view, book = state
        blobs, size_bytes = self._tracker.blobs, 2 * BYTES_A_RECEIPT * book.counted
        before = await summarise.stored(blobs, book.base.round)
        await book.scheme.gather_figures()
        listing = await compute(self._me, size_bytes, make, view, book, self._key, before, blobs)
        with contextlib.suppress(Unavailable):  # The publisher tries again.
            await listing.stored.store(view)
        return listing

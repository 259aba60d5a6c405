"""Follows the ledger: the newest view, and a book that holds every commit in that view."""

import asyncio
import time
from typing import NamedTuple

import msgspec

from layerfold.aggregator.book import Book
from layerfold.aggregator.shared import SharedRead
from layerfold.aggregator.view import View
from layerfold.errors import Unavailable
from layerfold.learning.policy import LEARNING_FORMAT, LearningState
from layerfold.protocol import formats, records
from layerfold.protocol.messages import Receipt
from layerfold.protocol.weights import decode_manifest
from layerfold.storage.interfaces import Blobs, Ledger, under

_COMMITS_A_READ = 32
_ATTEMPTS = 5


class State(NamedTuple):
    """The book is of the view's round. It may be ahead of the view, and is never behind it."""

    view: View
    book: Book


def commit_key(round_number: int, incarnation: str, sequence: int) -> str:
    return f"{records.COMMIT}{round_number}/{incarnation}/{sequence}"


def now_s() -> float:
    return asyncio.get_running_loop().time()


class Tracker:
    def __init__(self, ledger: Ledger, blobs: Blobs, spacing_s: float) -> None:
        self.ledger, self.blobs = ledger, blobs
        self.state: State | None = None
        self.read_at_s = 0.0
        reads = SharedRead(self._refresh, spacing_s)
        self.fresh = reads.now
        """A linearizable read."""
        self.fresh_soon = reads.soon
        """The same for a phone, which can wait a moment. Its cost does not grow with the number of phones."""

    async def recent(self) -> State:
        """The last state read. Good for what the ledger will check again, and for what cannot be undone."""
        return self.state or await self.fresh()

    async def _refresh(self) -> State:
        for _ in range(_ATTEMPTS):
            view = View(await self.ledger.read(under(records.LIVE)))
            self.blobs.use(view.storage)
            same_round = self.state and self.state.book.number == view.round.number
            book = self.state.book if self.state and same_round else await self._open(view.round)
            if await self._catch_up(book, view):
                self.state, self.read_at_s = State(view, book), now_s()
                return self.state
        raise Unavailable("rounds are being published faster than this server can read them")

    async def _open(self, opened: records.Round) -> Book:
        base = decode_manifest(await self.blobs.get(opened.base.manifest))
        stored = await self.blobs.get(base.learning.name)
        learning = formats.decode(stored, LearningState, LEARNING_FORMAT, "the learning state")
        return Book(opened, base, learning, now_s(), time.time())

    async def _catch_up(self, book: Book, view: View) -> bool:
        """False if the round was published meanwhile, which deletes its commits."""
        unread = [
            (incarnation, sequence)
            for incarnation, last in view.sequences.items()
            for sequence in range(book.sequences[incarnation] + 1, last + 1)
        ]
        for start in range(0, len(unread), _COMMITS_A_READ):
            commits = {
                commit_key(book.number, *commit): commit for commit in unread[start:][:_COMMITS_A_READ]
            }
            entries = (await self.ledger.read(*commits)).entries
            if len(entries) < len(commits):
                return False
            for key, commit in commits.items():
                book.record(*commit, msgspec.json.decode(entries[key].value, type=list[Receipt]))
        return True

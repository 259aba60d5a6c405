"""Follows the ledger: the newest view, and a book that holds every commit in that view."""

import asyncio
import math
from collections.abc import Callable, Mapping
from typing import NamedTuple

import msgspec

from layerfold.aggregator.state.book import Book
from layerfold.aggregator.state.view import View
from layerfold.errors import Unavailable
from layerfold.learning.state import decode_state
from layerfold.privacy.rounds import PrivateRound
from layerfold.protocol import records
from layerfold.protocol.messages import Manifest, Receipt
from layerfold.protocol.names import Bytes
from layerfold.protocol.records import commit_key
from layerfold.protocol.weights import decode_manifest
from layerfold.storage.interfaces import Blobs, Entry, Ledger, Transaction, under
from layerfold.support.sharing import SharedRead
from layerfold.support.tasks import each

_COMMITS_A_READ = 32
_ATTEMPTS = 5
_PROMPT_READS, _POLLS_A_PROMPT_READ = 8, 20
"""On a quiet server, a command that makes a few calls in a row should not wait a poll for each."""


class State(NamedTuple):
    """The book is of the view's round. It may be ahead of the view, and is never behind it."""

    view: View
    book: Book


def now_s() -> float:
    return asyncio.get_running_loop().time()


class Tracker:
    def __init__(self, ledger: Ledger, blobs: Blobs, poll_s: float) -> None:
        self.ledger, self.blobs, self._poll_s = ledger, blobs, poll_s
        self.take_beat: Callable[[], Transaction | None] = lambda: None
        """A read goes through the ledger's log anyway, so it carries a beat if this has one."""
        self.state: State | None = None
        self.read_at_s = 0.0
        self._prompt_spent_s = -math.inf
        self.fresh = SharedRead(self._refresh, poll_s / 4)
        """A linearizable read."""

    async def fresh_soon(self) -> State:
        """The same for a phone, which can wait for the next poll, so that any number share it."""
        return await self.fresh(0.0 if self._take_prompt_read() else self._poll_s)

    def _take_prompt_read(self) -> bool:
        price_s = _POLLS_A_PROMPT_READ * self._poll_s
        spent_s = max(self._prompt_spent_s + price_s, now_s() - (_PROMPT_READS - 1) * price_s)
        if is_allowed := spent_s <= now_s():
            self._prompt_spent_s = spent_s
        return is_allowed

    async def recent(self) -> State:
        """The last state read. Good for what the ledger will check again, and for what cannot be undone."""
        return self.state or await self.fresh()

    async def _refresh(self) -> State:
        for _ in range(_ATTEMPTS):
            extras = self._next_commits()
            snapshot = await self.ledger.read(under(records.LIVE), *extras, after=self.take_beat())
            view = View(snapshot)
            self.blobs.use(view.storage)
            same_round = self.state and self.state.book.number == view.round.number
            book = self.state.book if self.state and same_round else await self._open(view)
            if await self._catch_up(book, view, snapshot.entries):
                self.state, self.read_at_s = State(view, book), now_s()
                return self.state
        raise Unavailable("rounds are being published faster than this server can read them")

    def _next_commits(self) -> list[str]:
        """Asking for these before they are known to exist spares most polls a second read."""
        if self.state is None:
            return []
        view, book = self.state
        busy = [incarnation for incarnation in view.sequences if incarnation in view.members]
        return [commit_key(book.number, one, book.sequences[one] + 1) for one in busy[:_COMMITS_A_READ]]

    async def _open(self, view: View) -> Book:
        opened = view.round
        base = decode_manifest(await self.blobs.get(opened.base.manifest))
        stored = await self.blobs.get(base.learning.name)
        learning = decode_state(stored)
        budget = opened.settings.budget
        private = PrivateRound(budget, base, learning, await self._turns(base)) if budget else None
        return Book(opened, base, learning, now_s(), view.round_age_s, private)

    async def _turns(self, base: Manifest) -> dict[str, Bytes]:
        """The last round had all but one of the files."""
        last = self.state and self.state.book.private
        known, wanted = last.turn_data if last else {}, base.privacy.turns if base.privacy else ()

        async def get(name: str) -> tuple[str, Bytes]:
            return name, known[name] if name in known else await self.blobs.get(name)

        return dict(await each([file.name for file in wanted], get))

    async def _catch_up(self, book: Book, view: View, at_hand: Mapping[str, Entry]) -> bool:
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
            entries = {key: at_hand[key] for key in commits if key in at_hand}
            if missing := [key for key in commits if key not in entries]:
                entries |= (await self.ledger.read(*missing)).entries
            if len(entries) < len(commits):
                return False
            for key, commit in commits.items():
                book.record(*commit, msgspec.json.decode(entries[key].value, type=list[Receipt]))
        return True

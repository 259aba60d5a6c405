"""A sealed round's exact counts and its layers' rules, which a bookkeeper works out and the others read."""

import dataclasses

from layerfold.aggregator.closing.listing import BYTES_A_RECEIPT
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.state import digest
from layerfold.aggregator.state.book import Book
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.tracker import State, Tracker, now_s
from layerfold.aggregator.state.workers import compute
from layerfold.learning.rates import Rule
from layerfold.storage import transactions


def _work_out(book: Book) -> digest.Final:
    """A pace is large, and every aggregator has it from the base version, so it is left out."""
    receipts = list(book.receipts.values())
    if book.private:
        return digest.Final(book.number, book.counts, [], book.private.noise_id(receipts))
    rules = [
        dataclasses.replace(rule, pace=None) if rule.pace == blank.pace else rule
        for rule, blank in zip(book.policy.rules(receipts), book.policy.rules([]), strict=True)
    ]
    return digest.Final(book.number, book.counts, rules, "")


def rules_of(book: Book, final: digest.Final) -> list[Rule]:
    blanks = book.policy.rules([]) if final.rules else []
    return [
        dataclasses.replace(rule, pace=rule.pace or blank.pace)
        for rule, blank in zip(final.rules, blanks, strict=True)
    ]


class Finaliser:
    def __init__(self, tracker: Tracker, me: Incarnation, settings: AggregatorSettings) -> None:
        self._tracker, self._me, self._settings = tracker, me, settings
        self._told_round = 0

    async def has_counts(self, state: State) -> bool:
        """Wait a while for the sealed round's exact counts, which another may have had sooner."""
        book, deadline_s = state.book, now_s() + self._settings.flush_s
        while not (book.final or (state.book is book and state.view.is_booked)):
            if state.book is not book or now_s() > deadline_s:
                return False
            state = await self._tracker.fresh(self._settings.poll_s / 8)
        return True

    async def is_ready(self, state: State) -> bool:
        """Whether this aggregator knows enough to do its part of a sealed round. The leader needs it all."""
        (view, book), leads = state, state.view.leader == self._me.id
        if not view.is_booked:
            return book.final is not None and not leads
        if book.final is None:
            book.final = await compute(self._me, BYTES_A_RECEIPT * book.counted, _work_out, book)
        if leads and len(view.members) > self._settings.bookkeepers and self._told_round != book.number:
            if not await self._tracker.ledger.write(transactions.final(view, digest.encode(book.final))):
                return False
            self._told_round = book.number
        return True

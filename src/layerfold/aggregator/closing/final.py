"""A sealed round's exact counts and its layers' rules, which a bookkeeper works out and the others read."""

import dataclasses

from layerfold.aggregator.closing.failures import unless_passed
from layerfold.aggregator.closing.listing import BYTES_A_RECEIPT
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.state import digest
from layerfold.aggregator.state.book import Book
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.tracker import State, Tracker
from layerfold.aggregator.state.workers import compute
from layerfold.learning.rates import Rule
from layerfold.storage import transactions


def _work_out(book: Book, is_ended: bool) -> digest.Final:
    """A pace is large, and every aggregator has it from the base version, so it is left out."""
    receipts = book.receipts.whole()
    if book.private:
        return digest.Final(book.number, book.counts, [], book.private.noise_id(receipts))

    def rules() -> list[Rule]:
        book.require_learning()
        return [
            dataclasses.replace(rule, pace=None) if rule.pace == blank.pace else rule
            for rule, blank in zip(book.policy.rules(receipts), book.policy.rules([]), strict=True)
        ]

    found = unless_passed("setting the layers' rates", is_ended, rules, list[Rule]())
    return digest.Final(book.number, book.counts, found, "")


def rules_of(book: Book, final: digest.Final) -> list[Rule]:
    """None in a private round, or if they could not be computed."""
    blanks = book.policy.rules([]) if final.rules else []
    return [
        dataclasses.replace(rule, pace=rule.pace or blank.pace)
        for rule, blank in zip(final.rules, blanks, strict=True)
    ]


class Finaliser:
    def __init__(self, tracker: Tracker, me: Incarnation, settings: AggregatorSettings) -> None:
        self._tracker, self._me, self._settings = tracker, me, settings
        self._told_round = 0

    async def is_ready(self, state: State) -> bool:
        """Whether this aggregator knows enough to do its part of a sealed round. The leader needs it all."""
        (view, book), leads = state, state.view.leader == self._me.id
        if not view.is_booked:
            return book.final is not None and not leads
        if book.final is None:
            book.final = await compute(
                self._me, BYTES_A_RECEIPT * book.counted, _work_out, book, view.is_ended
            )
        if leads and len(view.members) > self._settings.bookkeepers and self._told_round != book.number:
            if not await self._tracker.ledger.write(transactions.final(view, digest.encode(book.final))):
                return False
            self._told_round = book.number
        return True

"""A sealed round's exact counts and what its scheme makes of them. Bookkeepers work that out for all."""

from functools import partial

from layerfold.aggregator.closing.listing import BYTES_A_RECEIPT
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.state import digest
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.reads import State
from layerfold.aggregator.state.workers import compute
from layerfold.storage import transactions
from layerfold.storage.interfaces import Ledger


class Finaliser:
    def __init__(self, ledger: Ledger, me: Incarnation, settings: AggregatorSettings) -> None:
        self._ledger = ledger
        self._me = me
        self._settings = settings
        self._told_round = 0

    async def is_ready(self, state: State) -> bool:
        """Whether this aggregator knows enough to do its part of a sealed round. The leader needs it all."""
        (view, book), leads = state, state.view.leader == self._me.id
        if not (booked := state.booked()):
            return book.final is not None and not leads
        if book.final is None:
            on_thread = partial(compute, self._me, BYTES_A_RECEIPT * book.counted)
            book.final = await book.scheme.finalise(booked.sealed(), on_thread)
        has_readers = len(view.members) > self._settings.bookkeepers and not book.scheme.needs_all_receipts
        if leads and has_readers and self._told_round != book.number:
            if not await self._ledger.write(transactions.final(view, digest.encode(book.final))):
                return False
            self._told_round = book.number
        return True

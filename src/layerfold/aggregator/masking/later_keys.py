"""Lets a masked round that is overdue take a maker's new key.

A round with receipts cannot make way for new terms, and the phones that it waits for may all have that key.
Phones' terms do not name the keys, so only the aggregators must agree on them.
"""

import asyncio
import contextlib

from layerfold.aggregator.masking.vouching import LaterKey, Signers
from layerfold.aggregator.state.view import View
from layerfold.errors import Unavailable
from layerfold.masks.vouchers import MakerKeys
from layerfold.protocol import records
from layerfold.storage import transactions
from layerfold.storage.interfaces import Ledger, Snapshot
from layerfold.support.sharing import spawn

_FIRST_FORMAT = 8


class LaterKeys:
    """For one round's terms."""

    def __init__(self, signers: Signers, ledger: Ledger) -> None:
        self._signers, self._ledger = signers, ledger
        self._revision = 0
        self._adding: asyncio.Task[None] | None = None

    async def catch_up(self, view: View) -> None:
        if (
            view.round.format >= _FIRST_FORMAT
            and (revision := view.revision_of(records.DRAWN)) != self._revision
        ):
            await self._read(view)
            self._revision = revision

    async def _read(self, view: View) -> tuple[Snapshot, list[LaterKey]]:
        seen = await self._ledger.read(records.ROUND, records.LATER_KEYS)
        if records.decode_round(seen.entries[records.ROUND].value).number != view.round.number:
            raise Unavailable(f"round {view.round.number} was published while its keys were being read")
        self._signers.take(stored := seen.decoded(records.LATER_KEYS, list[LaterKey]) or [])
        return seen, stored

    def look(self, view: View, usable: MakerKeys) -> None:
        """For the leader of a round that is past its deadline. It waits for nothing."""
        may_add = view.round.format >= _FIRST_FORMAT and view.round.phase == "open" and view.sequences
        if may_add and self._signers.lacking(usable) and (self._adding is None or self._adding.done()):
            self._adding = spawn(self._add(view, usable))

    async def _add(self, view: View, usable: MakerKeys) -> None:
        with contextlib.suppress(Unavailable):
            seen, stored = await self._read(view)
            is_open = seen.revision_of(records.ROUND) == view.revision_of(records.ROUND)
            if is_open and view.terms and (more := self._signers.lacking(usable)):
                await self._ledger.write(transactions.later_keys(seen, view.terms, stored + more))

    def end(self) -> None:
        if self._adding:
            self._adding.cancel()

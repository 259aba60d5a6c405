"""Claims stop two servers from folding the same phone, which a sum could not undo."""

import asyncio
import contextlib
from collections.abc import Mapping

import msgspec

from layerfold.aggregator.incarnation import Incarnation
from layerfold.aggregator.shared import spawn
from layerfold.aggregator.tracker import Tracker, now_s
from layerfold.aggregator.view import View
from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.storage.interfaces import Transaction

_MAX_BATCH = 100


class Claims:
    """The claims of one incarnation in one round."""

    def __init__(self, tracker: Tracker, me: Incarnation, round_number: int, spacing_s: float) -> None:
        self._tracker, self._me, self._round, self._spacing_s = tracker, me, round_number, spacing_s
        self._batch: tuple[list[str], asyncio.Task[bool]] | None = None
        self._sent_s = -spacing_s

    async def claim(self, phone: str) -> bool:
        """Whether this incarnation may fold the phone's update. Only one call for a phone may run.

        This never returns while a write of its own could still land in an open round, so it leaves no claim
        without an owner. If it cannot find out, the incarnation retires, which frees all of its claims.
        """
        if self._batch is None or len(self._batch[0]) >= _MAX_BATCH:
            phones: list[str] = []
            self._batch = phones, spawn(self._claim_together(phones))
        self._batch[0].append(phone)
        return await asyncio.shield(self._batch[1]) or await self._claim_alone(phone)

    async def _claim_together(self, phones: list[str]) -> bool:
        """Nearly every phone is unclaimed, so many share one transaction."""
        await asyncio.sleep(self._sent_s + self._spacing_s - now_s())
        if self._batch and self._batch[0] is phones:
            self._batch, self._sent_s = None, now_s()
        return await self._write((await self._tracker.recent()).view, dict.fromkeys(phones, 0))

    async def _claim_alone(self, phone: str) -> bool:
        key, me = records.CLAIM + phone, self._me
        async for _ in me.attempts("claim"):
            with contextlib.suppress(Unavailable):
                # In this order: a holder that is fenced in the later view has all its commits in the book.
                held = await self._tracker.ledger.read(key)
                view, book = await self._tracker.fresh()
                holder = held.decoded(key, str)
                if me.is_fenced(view):
                    me.retire("fenced")
                if not self._is_open(view) or phone in book.receipts:
                    break
                if holder in view.members:
                    return holder == me.id
                if await self._write(view, {phone: held.revision_of(key)}):
                    return True
        return False

    def _is_open(self, view: View) -> bool:
        return view.round.number == self._round and view.round.phase == "open"

    async def _write(self, view: View, replaces: Mapping[str, int]) -> bool:
        """`replaces` gives the revision of each phone's claim. After False it may still land."""
        claims = {records.CLAIM + phone: revision for phone, revision in replaces.items()}
        guards = view.unchanged(records.ROUND) | self._me.guard | claims
        transaction = Transaction("claim", guards, dict.fromkeys(claims, msgspec.json.encode(self._me.id)))
        with contextlib.suppress(Unavailable):
            return self._is_open(view) and bool(await self._tracker.ledger.write(transaction))
        return False

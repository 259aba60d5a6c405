"""Claims stop two servers from folding the same phone, which a sum could not undo.

In the middle of a paced round, claims that a commit follows at once are *provisional*: they carry no beat and
no poll, and no second member of the ledger confirms them. They write a stub, which that commit compares, and
the commit is confirmed. So if the one member's word was wrong, the commit cannot land, and the incarnation
retires with its sums. See journal/provisional-claims.md.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

from layerfold.aggregator.counting.finder import Finder, fate_in
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.reads import State
from layerfold.aggregator.state.tracker import Tracker
from layerfold.aggregator.state.view import View
from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.storage import paging, transactions
from layerfold.storage.interfaces import Ledger, Snapshot, Span, Transaction
from layerfold.support.clock import now_s
from layerfold.support.sharing import Gathering, shielded, spawn

_MAX_BATCH = 50
"""Each claim is written and read in one call, which may have 128 operations."""
_CLAIMS_A_SWEEP = 1000


class _Batch(NamedTuple):
    phones: list[str]
    gathering: Gathering
    claimed: asyncio.Task[set[str]]
    won: asyncio.Task[set[str]]
    """Of the rest, whose fates must first be found."""


class _Tried(NamedTuple):
    has_landed: bool
    unclaimed: Sequence[str] = ()


class Claims:
    """The claims of one incarnation in one round."""

    def __init__(self, tracker: Tracker, me: Incarnation, round_number: int, patience_s: float) -> None:
        """A claim waits up to `patience_s` for others to share its transaction."""
        self._tracker, self._me, self._round, self.patience_s = tracker, me, round_number, patience_s
        self._finder = Finder(tracker.ledger)
        self._batch: _Batch | None = None
        self._provisional: _Batch | None = None
        self._stub_numbers = itertools.count(1)
        self.stubs: dict[str, int] = {}
        """The next commit must compare these, and removes them once it has landed."""

    @property
    def waiting(self) -> int:
        return len(self._batch.phones) if self._batch else 0

    def send_now(self) -> None:
        if self._batch:
            self._batch.gathering.shorten(0.0)

    def send_before_a_commit(self) -> None:
        """Only one batch at a time is provisional, so a commit has room for its stub."""
        has_one = self.stubs or (self._provisional and not self._provisional.claimed.done())
        if self._tracker.can_wait_for_a_commit and not has_one:
            self._provisional = self._batch
            self._tracker.fresh.expect_one()
        self.send_now()

    async def claim(
        self, phone: str, now: bool = False, on_contested: Callable[[], object] = lambda: None
    ) -> bool:
        """Whether this incarnation may fold the phone's update. Only one call for a phone may run.

        This never returns while a write of its own could still land before the seal, so it leaves no claim
        without an owner. If it cannot find out, the incarnation retires, which frees all of its claims.
        `on_contested` is called if the answer will take several more calls to the ledger.
        """
        if self._batch is None or self.waiting >= _MAX_BATCH:
            phones, gathering = list[str](), Gathering(self.patience_s)
            claimed = spawn(self._claim_together(phones, gathering))
            self._batch = _Batch(phones, gathering, claimed, spawn(self._contest(phones, claimed)))
        (batch := self._batch).phones.append(phone)
        batch.gathering.join(0.0 if now or self.waiting >= _MAX_BATCH else self.patience_s)
        if phone in await shielded(batch.claimed):
            return True
        on_contested()
        return phone in await shielded(batch.won)

    async def is_free(self, phone: str) -> bool:
        fate = await self._finder.find(await self._tracker.recent(), phone)
        return bool(fate and not (fate.receipt or fate.holder))

    async def _claim_together(self, phones: list[str], gathering: Gathering) -> set[str]:
        """Nearly every phone is unclaimed, so many share one transaction."""
        await gathering.wait(now_s())
        if self._batch and self._batch.phones is phones:
            self._batch = None
        hoped: Sequence[str] = phones
        is_provisional = bool(self._provisional and self._provisional.phones is phones)
        while hoped:
            state = await self._tracker.recent()
            replaces = {phone: state.book.freed.pop(phone, 0) for phone in hoped}
            tried = await self._write(state, replaces, is_provisional)
            if tried.has_landed:
                break
            # A claim stays until the round is published, so a write that met one can never land.
            hoped = tried.unclaimed if len(tried.unclaimed) < len(hoped) else ()
        return set(hoped)

    async def _contest(self, phones: list[str], claiming: asyncio.Task[set[str]]) -> set[str]:
        claimed = await claiming
        rest = [phone for phone in phones if phone not in claimed]
        return await self._claim_what_is_free(rest) if rest else set()

    async def _claim_what_is_free(self, phones: Sequence[str]) -> set[str]:
        me = self._me
        async for _ in me.attempts("claim"):
            with contextlib.suppress(Unavailable):
                self._tracker.ask_for_claims(phones)
                view, _ = state = await self._tracker.fresh()
                if me.is_fenced(view):
                    me.retire("fenced")
                if not self._is_open(view):
                    break
                found = [fate_in(state, phone) for phone in phones]
                if not all(found):
                    found = await asyncio.gather(*(self._finder.find(state, phone) for phone in phones))
                fates = {phone: fate for phone, fate in zip(phones, found, strict=True) if fate}
                free = {
                    phone: fate.claim_revision
                    for phone, fate in fates.items()
                    if not (fate.receipt or fate.holder)
                }
                if not free or (await self._write(state, free)).has_landed:
                    return {phone for phone, fate in fates.items() if phone in free or fate.holder == me.id}
        return set()

    def _is_open(self, view: View) -> bool:
        """A closing round still takes what arrived while it was open."""
        return view.round.number == self._round and view.round.phase != "sealed"

    async def _write(self, state: State, replaces: Mapping[str, int], is_provisional: bool = False) -> _Tried:
        """`replaces` gives the revision of each phone's claim. One that has not landed still may."""
        (view, book), me = state, self._me
        keys = {view.round.claim_key(phone): revision for phone, revision in replaces.items()}
        transaction = transactions.claim(view, me.guard, (me.id, book.sequences[me.id] + 1), keys)
        send = self._write_provisionally if is_provisional else self._tracker.write_and_read
        if self._is_open(view):
            with contextlib.suppress(Unavailable):
                after = await send(transaction, list(keys))
                pairs = zip(replaces, keys, strict=True)
                return _Tried(after.applied, [phone for phone, key in pairs if key not in after.entries])
        return _Tried(False)

    async def _write_provisionally(self, claims: Transaction, keys: Sequence[str]) -> Snapshot:
        """A refusal needs no confirming either: it only chooses which phones are looked into."""
        view, _ = await self._tracker.recent()
        stub = view.round.stub_key(self._me.id, next(self._stub_numbers))
        after = await self._tracker.ledger.read(*keys, after=transactions.provisionally(claims, stub))
        if after.applied:
            self.stubs[stub] = after.revision
        return after


async def sweep(ledger: Ledger, opened: records.Round, rest_s: float) -> None:
    """Delete the claims of earlier rounds. All at once, 200,000 would hold the ledger up for two seconds."""
    rest = [Span(records.CLAIMS, records.claims_of(opened.number))]
    while (old := await paging.first_page(ledger, rest[-1], _CLAIMS_A_SWEEP)).keys:
        await ledger.write(transactions.sweep(old.keys[-1] + "\0"))
        if not (rest := old.rest):
            return
        for bucket in rest[:-1]:  # Each has about as many as that page, so it need not be read.
            await asyncio.sleep(rest_s)
            await ledger.write(transactions.sweep(bucket.end))
        await asyncio.sleep(rest_s)

"""What a phone is told about its update: a receipt, a final refusal, or "try again".

A receipt comes only from a commit that has landed. "Stale" and "conflict" come only from facts that cannot
change: the round is sealed without the phone, or other bytes of its were committed.
"""

import asyncio
import contextlib
import functools
import itertools
from collections.abc import Callable, Coroutine, Iterator
from contextlib import AbstractAsyncContextManager, AbstractContextManager
from typing import NamedTuple

from layerfold.aggregator import metrics
from layerfold.aggregator.counting.arrived import Arrived
from layerfold.aggregator.counting.finder import Finder
from layerfold.aggregator.counting.log import Checked
from layerfold.aggregator.counting.seats import maker_full
from layerfold.aggregator.counting.tally import Tally
from layerfold.aggregator.counting.underway import Coming, Underway
from layerfold.aggregator.state.archive import Archive
from layerfold.aggregator.state.book import Book
from layerfold.aggregator.state.tracker import State, Tracker
from layerfold.learning.fixed_point import Scaled
from layerfold.privacy import blinding, lost_rounds, proofs
from layerfold.protocol import names
from layerfold.protocol.messages import Receipt
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.tickets import Ticket, phone_key
from layerfold.support.clock import now_s
from layerfold.support.sharing import spawn, wait_for_event
from layerfold.trust.seal import SealKey

RECEIPT_WAIT_S = 30.0
"""From a body's last byte."""
_LAST_LOOK_S = 10.0
_WITHOUT_LOOKING = (Reason.MAKER_FULL, Reason.ROUND_CLOSING)
"""Seats and the body's reader give these, and know nothing of the phone's other attempts."""
_RETRY_WAIT_S = 2.0
"""A retry waits this long for the first attempt's commit, which comes sooner than its next try would."""
_OF_THE_PHONE = (Reason.MAKER_FULL, Reason.KEY_REVOKED)

Receive = Callable[[], AbstractAsyncContextManager[names.Bytes]]
"""Gives the whole body, until the block ends. The call itself may refuse."""


class Unsaved(NamedTuple):
    """What this process has to say about the bodies that arrived in time, and are not counted yet."""

    phones: list[str]
    """Oldest first."""
    longest_wait_s: float
    lost: list[str]
    """The phones that must send theirs again."""
    has_unread: bool
    """The close must also wait for bodies that this process has yet to read."""


def _phone(ticket: Ticket) -> str:
    return phone_key(ticket.maker, ticket.phone)


def _attempt() -> str:
    """Each request has a task of its own, and no two tasks get one name."""
    task = asyncio.current_task()
    assert task
    return task.get_name()


def _stale(ticket: Ticket) -> Refusal:
    return Refusal(Reason.STALE, f"round {ticket.round} was sealed without this update")


def _check(book: Book, ticket: Ticket, digest: str, body: names.Bytes) -> tuple[Receipt, list[Scaled]]:
    """In one visit to a thread. The hash comes first, since the book's refusals are final for this digest."""
    if not names.matches(digest, body):
        raise Refusal(Reason.DIGEST_MISMATCH, "the body's hash is not the digest in the address")
    return book.check(ticket, digest, body)


class Uploads:
    def __init__(
        self,
        tracker: Tracker,
        archive: Archive,
        tally_for: Callable[[State], Tally | None],
        key: SealKey,
        flush_s: float,
    ) -> None:
        self._key, self._flush_s, self._finder = key, flush_s, Finder(tracker)
        self._tracker, self._archive, self._tally_for = tracker, archive, tally_for
        self._arrived: dict[int, Arrived] = {}
        self.hear_all: Callable[[], Coroutine[None, None, None]] | None = None
        """Hands over every upload that has reached this machine and waits for its batch or its turn."""
        self._hearing: tuple[int, asyncio.Task[None]] | None = None
        self.on_all_heard: Callable[[], None] = lambda: None
        self._underway = Underway(flush_s)
        self._search: asyncio.Task[None] | None = None
        self.open = 0
        """Uploads that were let in and have no answer yet."""
        self.received = 0
        """Those of them whose whole body is here."""

    def coming(self, has_unread: Callable[[], bool]) -> AbstractContextManager[Coming]:
        """Around a request, from its headers on. `has_unread` says whether its bytes wait for this server."""
        state = self._tracker.state
        is_late = state is not None and state.view.round.phase != "open" and self._has_heard_all(state)
        first_round = state.book.number + is_late if state else 0
        return self._underway.during(Coming(first_round, has_unread, now_s()))

    def _has_heard_all(self, state: State) -> bool:
        """Of the uploads that had come when this process learned that the round is closing."""
        if self.hear_all is None or state.view.round.phase != "closing":
            return True
        if self._hearing is None or self._hearing[0] != state.book.number:
            self._hearing = state.book.number, spawn(self.hear_all())
            self._hearing[1].add_done_callback(lambda _: self.on_all_heard())
        return self._hearing[1].done()

    def is_saving(self, ticket: Ticket) -> bool:
        state = self._tracker.state
        return bool(state and self._settling(state, ticket))

    def note_asking(self, ticket: Ticket) -> None:
        self._arrived_in(ticket.round).heard(_phone(ticket), now_s())

    def expect_again(self, upload: Coming, ticket: Ticket, digest: str) -> Callable[[], None]:
        """For an upload that is told to try again unread. Call the result if its body never came whole."""
        arrived, phone, attempt = self._arrived_in(ticket.round), _phone(ticket), object()
        if ticket.round >= upload.first_round:
            arrived.expect(phone, attempt, digest, upload.waited_s(now_s()), now_s())
        return functools.partial(arrived.discount, phone, attempt)

    def identify(self, upload: Coming, ticket: Ticket) -> None:
        self._underway.identify(upload, ticket.round, _phone(ticket))

    async def submit(self, ticket: Ticket, digest: str, size_bytes: int, receive: Receive) -> Receipt:
        """An upload from its headers to its answer: screen, receive, fold, and wait for the commit."""
        if receipt := await self._screen(ticket, digest, size_bytes):
            return receipt
        receiving, received_s = receive(), None
        self.open += 1
        try:
            with self._arrival(ticket, digest):
                async with receiving as body:
                    received_s = now_s()
                    self.received += 1
                    self.note_whole(ticket)
                    metrics.upload_bytes.inc(size_bytes)
                    await self._fold(ticket, digest, body)
                    del body  # its memory is free while the commit is awaited
            receipt = await self._outcome(ticket, digest, received_s)
            metrics.receipt_seconds.observe(now_s() - received_s)
            return receipt
        except Refusal as refusal:
            if refusal.reason in _WITHOUT_LOOKING and (
                receipt := await self._despite(refusal, ticket, digest)
            ):
                return receipt
            raise
        finally:
            self.open -= 1
            self.received -= received_s is not None

    async def _despite(self, first: Refusal, ticket: Ticket, digest: str) -> Receipt | None:
        """Another server may have counted this phone, and the round may have been published."""
        try:
            return await self._look_up_in_time(ticket, digest)
        except Refusal as refusal:
            # These would say that the body came too late.
            if refusal.reason is Reason.ROUND_CLOSING or (
                refusal.reason is Reason.STALE and first.reason is Reason.MAKER_FULL
            ):
                return None
            raise

    async def _screen(self, ticket: Ticket, digest: str, size_bytes: int) -> Receipt | None:
        """Return the receipt if there is one already, or None if the body is wanted."""
        state = await self._tracker.lately()
        most_bytes = state.book.format.max_bytes
        # The usual upload needs no read of the ledger here: its claim checks the round again.
        if (
            ticket.round == state.book.number
            and size_bytes <= most_bytes
            and not self._obstacle(state, ticket)
        ):
            return await self._decided(state, ticket, digest)
        receipt = await self.look_up(ticket, digest)
        book = (await self._tracker.recent()).book
        if receipt is None and book.number == ticket.round and size_bytes > book.format.max_bytes:
            raise Refusal(
                Reason.TOO_LARGE, f"the body is {size_bytes} bytes, and the most is {book.format.max_bytes}"
            )
        return receipt

    async def look_up(self, ticket: Ticket, digest: str) -> Receipt | None:
        """Return the receipt, or None if the round is open to this phone."""
        phone, arrived = _phone(ticket), self._arrived_in(ticket.round)
        arrived.heard(phone, now_s())
        if receipt := await self._decided(await self._tracker.lately(), ticket, digest):
            return receipt
        state = await self._tracker.fresh_soon()
        if settled := self._settling(state, ticket):
            await wait_for_event(settled, _RETRY_WAIT_S)
            if phone not in state.book.receipts:
                state = await self._tracker.fresh_soon()
        if receipt := await self._decided(state, ticket, digest):
            return receipt
        holder = None
        if ticket.round == state.book.number and not self._settling(state, ticket):
            if (fate := await self._finder.find(state, phone)) is None:
                return await self._decided(await self._tracker.fresh(), ticket, digest)
            if fate.receipt:
                return self._answer(fate.receipt, ticket, digest)
            if state.view.round.phase == "sealed":
                raise _stale(ticket)
            holder = fate.holder
        if obstacle := self._obstacle(state, ticket):
            if obstacle.reason in _OF_THE_PHONE:
                arrived.decided(phone)
            raise obstacle
        # A second body would be thrown away, and when commits are slow every phone would send one.
        if holder and (tally := self._tally_for(state)) and holder != tally.me.id:
            raise Refusal(Reason.IN_PROGRESS, "another server is saving an attempt by this phone")
        return None

    async def is_counted(self, state: State, phone: str) -> bool:
        """In the round of `state`, when that was read or a little later."""
        view, book = state
        if phone in book.receipts or view.is_booked or view.round.claim_key(phone) in view.absent:
            return phone in book.receipts
        fate = await self._finder.find(state, phone)
        return bool(fate and fate.receipt)

    def is_wanted(self, ticket: Ticket) -> bool:
        """Whether a body that is still on its way could count. The phone is evidently there."""
        self.note_asking(ticket)
        state = self._tracker.state
        return state is not None and state.book.number == ticket.round and self._is_in_time(state, ticket)

    def note_whole(self, ticket: Ticket, upload: Coming | None = None) -> None:
        """Call this at the body's last byte, since it may wait long to be read back and hashed."""
        if self.is_wanted(ticket):
            waited_s = upload.waited_s(now_s()) if upload else 0.0
            self._arrived_in(ticket.round).came(_phone(ticket), _attempt(), waited_s, now_s())
        if upload:
            self._underway.forget(upload)

    def unsaved(self, state: State) -> Unsaved:
        view, book = state
        arrived = self._arrived_in(book.number)
        for phone in arrived.phones():
            if phone in book.receipts:
                arrived.decided(phone)
        lost = arrived.lost(view.round.phase != "open", now_s())
        if lost and view.round.phase == "closing" and not (self._search and not self._search.done()):
            self._search = spawn(self._forget_the_counted(state, lost))
        has_unread = view.round.phase == "closing" and self._underway.are_awaited(book.number, now_s())
        has_unread |= not self._has_heard_all(state)
        waited_s = max(arrived.longest_wait_s(now_s()), self._underway.longest_wait_s(book.number, now_s()))
        return Unsaved(arrived.phones(), waited_s, lost, has_unread)

    async def _forget_the_counted(self, state: State, phones: list[str]) -> None:
        """They may have sent again to another server."""
        arrived = self._arrived_in(state.book.number)
        found = await asyncio.gather(*(self.is_counted(state, phone) for phone in phones))
        for phone in itertools.compress(phones, found):
            arrived.decided(phone)

    def _arrived_in(self, round_number: int) -> Arrived:
        """Nothing is kept of a round that this server knows to be published."""
        if round_number not in self._arrived:
            known = self._tracker.state.book.number if self._tracker.state else 0
            self._arrived = {number: kept for number, kept in self._arrived.items() if number >= known}
            self._arrived[round_number] = Arrived(self._flush_s)
        return self._arrived[round_number]

    def _is_in_time(self, state: State, ticket: Ticket) -> bool:
        """A phone that must send again may come to any server, and none but the first knows it."""
        view, phone = state.view, _phone(ticket)
        is_here = phone in self._arrived_in(ticket.round) or (ticket.round, phone) in self._underway
        is_awaited = view.awaits_resends or is_here
        return view.round.phase == "open" or (view.round.phase == "closing" and is_awaited)

    @contextlib.contextmanager
    def _arrival(self, ticket: Ticket, digest: str) -> Iterator[None]:
        """Around the time in which a body may be in hand."""
        arrived, phone = self._arrived_in(ticket.round), _phone(ticket)
        try:
            yield
        except Refusal as refusal:
            if refusal.reason in _OF_THE_PHONE:
                arrived.decided(phone)
            elif refusal.reason.final or refusal.reason is Reason.DIGEST_MISMATCH:
                arrived.discount(phone, _attempt(), digest if refusal.reason.final else None)
            raise
        finally:
            state = self._tracker.state
            arrived.let_go(phone, self._settling(state, ticket) if state else None, now_s())

    async def _fold(self, ticket: Ticket, digest: str, body: names.Bytes) -> None:
        """Check the body and add it to this server's sums if it may be. Afterwards its buffer is free."""
        book = (await self._tracker.recent()).book
        if book.number != ticket.round:
            return
        receipt, layers = await asyncio.to_thread(_check, book, ticket, digest, body)
        if book.private:
            receipt = blinding.to_store(receipt, self._key)
        state = await self._tracker.recent()
        if state.book is book and not self._obstacle(state, ticket) and (tally := self._tally_for(state)):
            await tally.add(Checked(receipt, layers, body))
            if not (tally.settling(_phone(ticket)) or tally.task.done() or tally.me.retired.is_set()):
                self._arrived_in(ticket.round).decided(_phone(ticket))  # another server has it

    async def _look_up_in_time(self, ticket: Ticket, digest: str) -> Receipt | None:
        try:
            async with asyncio.timeout(_LAST_LOOK_S):
                return await self.look_up(ticket, digest)
        except TimeoutError:
            raise Refusal(Reason.UNAVAILABLE, "this server is waiting for storage") from None

    async def _outcome(self, ticket: Ticket, digest: str, received_s: float) -> Receipt:
        state = await self._tracker.recent()
        if settled := self._settling(state, ticket):
            await wait_for_event(settled, received_s + RECEIPT_WAIT_S - now_s())
            if state.book.is_due(now_s()):  # perhaps by this very commit, and then the close can begin
                self._tracker.fresh.hasten()
        if receipt := await self._look_up_in_time(ticket, digest):
            return receipt
        raise Refusal(Reason.IN_PROGRESS, "an attempt by this phone is not decided yet")

    async def _decided(self, state: State, ticket: Ticket, digest: str) -> Receipt | None:
        """The receipt or the final refusal, if this state settles the matter for good."""
        phone = _phone(ticket)
        if ticket.round > state.book.number:
            return None
        if ticket.round < state.book.number:
            receipt = await self._archive.receipt(state.view, ticket.round, phone)
        else:
            receipt = state.book.receipts.get(phone)
            if receipt is None and not (state.view.round.phase == "sealed" and state.view.is_booked):
                return None
        if receipt is None:
            raise _stale(ticket)
        return self._answer(receipt, ticket, digest)

    def _answer(self, receipt: Receipt, ticket: Ticket, digest: str) -> Receipt:
        self._arrived_in(ticket.round).decided(_phone(ticket))
        proofs.require_for(receipt, ticket)
        receipt = blinding.to_answer(receipt, digest, self._key)
        if receipt.digest != digest:
            raise Refusal(
                Reason.CONFLICT, f"other bytes from this phone were counted in round {ticket.round}"
            )
        return receipt

    def _settling(self, state: State, ticket: Ticket) -> asyncio.Event | None:
        tally = self._tally_for(state) if ticket.round == state.book.number else None
        return tally.settling(_phone(ticket)) if tally else None

    def _obstacle(self, state: State, ticket: Ticket) -> Refusal | None:
        """Why a new attempt cannot start now. An earlier one may yet count, so none of these is final."""
        view, book = state
        if ticket.round > book.number:
            return Refusal(Reason.BEHIND, f"this server has not seen round {ticket.round}")
        if self._settling(state, ticket):
            return Refusal(Reason.IN_PROGRESS, "an attempt by this phone is being saved")
        if lost_rounds.holds_the_round(view.config.loss):
            return Refusal(Reason.UNAVAILABLE, "the ledger was rescued, and this round will be dropped", 30)
        if book.failure:
            return Refusal(Reason.UNAVAILABLE, book.failure, 30)
        if not self._is_in_time(state, ticket):
            return Refusal(Reason.ROUND_CLOSING, f"round {book.number} takes no new updates")
        if ticket.key_id not in view.config.makers.get(ticket.maker, ()):
            return Refusal(Reason.KEY_REVOKED, "the key that signed this phone's token was revoked", 30)
        if self._tally_for(state) is None:
            return Refusal(Reason.UNAVAILABLE, "this server is joining the cluster")
        if book.maker_is_full(ticket.maker, now_s()):
            return maker_full()
        return None
